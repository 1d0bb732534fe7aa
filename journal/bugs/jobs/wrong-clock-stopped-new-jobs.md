# One wrong clock stopped new jobs at their time limit

**Found by** an independent test of the core.

**How it showed.** With a coordinator ten minutes ahead, `job_seconds = 300` stopped jobs that were a moment old.

**Cause.** Its clock was compared with the time that another had given the job.

**Fix.** A coordinator counts from when it first saw the job. After a restart that is later, so a job may run longer.

**Test.** `tests/durability/test_sharing.py`.
