# Some work escaped job_seconds and job_cost

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** A job on a small made table ran past `job_seconds`. A query that joined its own groups took a core of a
coordinator for free.

**Cause.** A job with no table of files counted as cheap. Only the last step of a job in stages was metered.

**Fix.** A made table counts as any other. Every call of an executor for a job is charged after its first second, which
leaves ordinary jobs' costs as they were.

**Test.** `tests/access/test_line.py`.
