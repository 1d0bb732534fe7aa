# An item hid a column of its name

**Found by** an independent test of the Postgres port.

**How it showed.** In `SELECT 9 AS i, i + 1` within a subquery, `i` was 9 and not the outer column. `HAVING` did the like over an unnamed subquery.

**Cause.** DuckDB looks at earlier items before outer queries.

**Fix.** The column is written with its table. If no name stands for that, the query is refused.

**Test.** `tests/postgres/test_meaning.py`.
