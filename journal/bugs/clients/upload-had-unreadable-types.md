# An upload was accepted, and no query could read it

**Found by:** An independent test of the clients and readers.

**How it showed:** Every query of an upload with `float16` or `decimal256` failed. So did those with a negative scale or
a dense union.

**Cause:** DuckDB does not read these Arrow types.

**Fix:** The coordinator gives such numbers a type that holds them exactly, at any depth. A decimal whose values need
over 38 digits, and a dense union, are refused. An upload that was stored so must be made again.

**Test:** `test_numbers_of_types_that_duckdb_lacks_keep_their_values` and
`test_a_column_that_no_query_could_read_is_refused`, in `tests/client/test_uploads.py`.
