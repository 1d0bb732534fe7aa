# A job on a system table outlived the right to its rows

**Found by** an independent test of access and purges.

**How it showed.** A former operator read the audit log through an old job. After a revoke, a job on `system.jobs` still
gave the SQL of closed jobs.

**Cause.** Such a table was guarded by its user's name alone.

**Fix.** An operator's is for operators. Anyone else's lists the tables and columns behind the SQL that it shows, which
are checked at each read.

**Test.** `test_a_system_tables_job_closes_with_what_it_shows` in `tests/access/test_guards.py`.
