# One wrong clock failed COPY jobs

**Found by** an independent test of jobs under faults.

**How it showed.** With one coordinator's clock two minutes ahead, up to 13 of 284 jobs could not find their staging.

**Cause.** The sweep compared its own clock with another's, and removed a staging whose job was about to be recorded.

**Fix.** The sweep first disowns the staging in the ledger, and a job is recorded only with one that it still owns. The
wait is on the sweep's own monotonic clock.

**Cost.** None.

**Tests.** `tests/unload/test_deciding.py`.
