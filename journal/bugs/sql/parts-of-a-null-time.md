# A list of parts of a null time was a syntax error

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** `date_part(['hour'], NULL::TIMESTAMP)` failed its job.

**Cause:** DuckDB folds it to a struct with no members, whose type was printed as `STRUCT()`.

**Fix:** It is printed as `STRUCT`.

**Cost:** None.

**Test:** `tests/sql/test_routes.py::test_a_list_of_parts_of_a_null_time`.
