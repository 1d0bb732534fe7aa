# Two columns of one name failed the commit as an I/O error

**Found by** an independent test of the fixes to transactions.

**How it showed.** `CREATE TABLE t AS SELECT 1 x, 2 x` succeeded and could be read, and `COMMIT` gave `58030`.
No release had this bug.

**Cause.** The names were checked only as the table was stored, which is no longer part of its job.

**Fix.** The job checks them, so the statement fails with `42000`.

**Tests.** `test_columns_of_one_name_are_refused_at_the_statement` in `tests/postgres/test_holding.py`.
