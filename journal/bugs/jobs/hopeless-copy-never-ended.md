# A COPY that could not succeed was tried for ever

**Found by** an independent review of the design.

**It showed** with a negative interval, which Parquet cannot hold. A partition's name of over 255 bytes did the same.

**Cause.** Every message that began with "IO Error", and every error that was not the query's, counted as a passing
fault. Those are waited out without limit.

**Fix.** Only `Unavailable`, and a system call's error that the machine can cause, are waited out. Any other of DuckDB's
I/O errors has the few tries of a crash, and any other error those of a bug.

**Cost.** None.

**Tests.** `tests/e2e/test_ending.py` and `tests/worker/test_core.py`.
