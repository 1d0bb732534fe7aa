# The layout gave exact answers from times cut to the minute

**Found by** an independent test of shortcuts and error bounds.

**How it showed.** After a table with five times and counters grew, `min`, `max`, distinct counts and windows over one
of its times were wrong.

**Cause.** A job checked only the times that rollups now range. That list is chosen again as a table grows, while the
layout stays, with the times that it had cut.

**Fix.** A job checks every time that any layout keeps to the minute.

**Test.** `tests/layout/test_growing.py`.
