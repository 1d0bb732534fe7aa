# In a query of a table, current_user was duckdb

**Found by:** An independent test of the clients.

**How it showed:** `SELECT current_user` gave `ann`, but `WHERE owner = current_user` counted no rows.

**Cause:** Only queries that are no job had the word replaced.

**Fix:** A job's is replaced too, unless the query gives that name or a table in it has such a column. A view is refused,
as it would keep its maker's name for every reader. Other protocols [refuse it](current-user-was-duckdb-by-other-protocols.md).

**Test:** `test_a_query_of_a_table_knows_its_user`, in `tests/postgres/test_values.py`.

An independent test of that fix found that it replaced a query's own column of that name, if that had no `AS`. Now the
query is compiled with the word disguised, which works only if it is the query's own. An item keeps its heading.
`test_a_name_for_the_user_may_be_a_querys_own` shows both.
