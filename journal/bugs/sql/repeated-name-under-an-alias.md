# A column was not found where an alias renamed its namesake

**Found by:** The differential test of nested queries, at seed 710017.

**How it showed:** Over a union with a `LIMIT`, whose columns are `k, name, k`, `WITH r(price) AS (...)` had no `r.k`.

**Cause:** The rewrite wraps the union in a SELECT, which numbers the second `k` before the alias renames the first.

**Fix:** Before a query is cut into stages, each list of aliases is filled out with the names that DuckDB gives.

**Test:** "an alias for one of two columns of one name", in `tests/sql/nested.sql`.
