# An error at submit quoted rows, with no audit record

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** A bad cast in a joined subquery quoted a whole private column. There was no job, and so no record.

**Cause.** To size a join, compiling runs subqueries over lookups. Only a `PIVOT` was recorded without a job.

**Fix.** Any failure to compile is recorded with its tables, unless it is known to be about the text alone.

**Test.** `tests/access/test_audit_of_refusals.py`.
