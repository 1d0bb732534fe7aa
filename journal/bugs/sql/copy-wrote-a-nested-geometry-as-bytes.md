# `COPY` wrote a nested geometry as bytes

**Found by** writing 32 kinds of value, alone and nested, and reading each back in Foresum and in DuckDB.

**How it showed.** A `GEOMETRY` in a struct read back as a `BLOB`.

**Cause.** DuckDB marks a Parquet column as a geometry only at the top level.

**Fix.** It is refused before anything is written, as a nested `INTERVAL` is.

**Test.** `test_what_would_not_read_back_is_not_written` in `tests/unload/test_copy.py`.
