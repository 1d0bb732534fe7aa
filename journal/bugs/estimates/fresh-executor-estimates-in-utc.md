# A fresh executor estimated in UTC

**Found by** an independent test of shortcuts and error bounds.

**How it showed.** After workers restarted, a ready distinct count by day in Tokyo was twice the truth. With one worker
restarted, the job failed on keys of two zones.

**Cause.** The first look-up of a column's Arrow type set the engine to UTC, in the middle of a job's read, and left it
so.

**Fix.** The look-up puts the zone back, for all its callers.

**Test.** `test_a_fresh_process_that_looks_up_a_type_keeps_the_jobs_zone` in `tests/layout/test_growing.py`.
