# JDBC found no table by an escaped name

**Found by:** An independent test of the clients.

**How it showed:** `getTables` and `getColumns` gave no rows for `ad\_events`.

**Cause:** In Postgres a backslash escapes in `LIKE` unless another is named. DuckDB has no default.

**Fix:** In a query of the catalog, a pattern that is a literal or a parameter gets `ESCAPE '\'`.

**Test:** `test_a_pattern_in_the_catalog_has_postgress_escape`, in `tests/postgres/test_values.py`.
