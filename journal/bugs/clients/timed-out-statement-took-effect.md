# A Postgres statement that timed out had still taken effect

**Found by** an independent test of statements and grants.

**How it showed.** With `statement_timeout` near its length, 25 of 37 cancelled `DROP TABLE`s had dropped the table.

**Cause.** The gateway raised the error at once, and cancelled the job afterwards.

**Fix.** It lets the submit end, cancels the job, and reports how that ended.

**Cost.** `CREATE` and `DROP` can outlast their timeout by a submit and a cancel.

**Test.** `tests/postgres/test_timed_out_statements.py`.
