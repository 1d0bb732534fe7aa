# Archiving and then deleting by `now()` lost rows

**Found by** an independent test of an analyst's week.

**How it showed.** About 200 rows of 100,000 were in neither table.

**Cause.** Each statement was a job, whose clock was its submit. A query of no table had DuckDB's own clock.

**Fix.** The transaction notes its time at its first message. It goes to each job that may read the clock, as `Job.began`, and to queries of the catalog. Other jobs do not get it, so they are still reused.

**Test.** `test_each_statement_has_the_time_of_its_transaction` in `tests/writes/test_isolation.py`.
