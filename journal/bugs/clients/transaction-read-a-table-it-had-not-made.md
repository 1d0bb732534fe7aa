# A transaction read the rows of a CREATE that did nothing

**Found by** an independent test of the clients.

**How it showed.** After `CREATE TABLE IF NOT EXISTS` of a table that existed, a query gave 5050 for 55.

**Cause.** The held text was read as a CTE, whether or not it would ever be stored.

**Fix.** Whether the name exists is settled at the statement. One that does nothing is not held.

**Cost.** Over Postgres such a statement has no job.

**Tests.** `test_a_name_that_exists_is_found_at_the_statement` in `tests/postgres/test_holding.py`.
