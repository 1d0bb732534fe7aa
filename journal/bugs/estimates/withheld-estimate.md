# A stage's withheld estimate was never published

**Found by:** An independent study of why the tests failed now and then.

**How it showed:** With a worker down, a job of two stages showed two of its four scanned chunks for good, in 8 runs of
50.

**Cause:** An estimate that comes before the next snapshot is due is withheld, and nothing released a stage's own. The
outer job did release its own, but timed that by the wall clock, so a clock that was set back put it off by as much.

**Fix:** A stage releases its estimate when it is due (see stages.md). The outer job keeps its age by the monotonic
clock.

**Test:** `tests/stages/test_withheld.py`, and `tests/planner/test_lifecycle.py`.
