# Over Postgres, an analyst could write files and read the engine's settings

**Found by:** An independent test of grants.

**How it showed:** `WITH u AS (COPY ...) SELECT 1` wrote into a scratch folder of the coordinator.
`"PG_CATALOG".pg_settings` gave DuckDB's settings.

**Cause:** Queries of no table had a check of their own, which did not list the kinds of query, and allowed names with a
schema.

**Fix:** They pass the same check as jobs, with the catalog's functions added. They may read only the catalog's own
views, by bare names.

**Test:** `test_a_query_of_no_table_reaches_no_file_and_no_state` in `tests/postgres/test_confined.py`.
