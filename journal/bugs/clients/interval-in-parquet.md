# An interval could not be written as Parquet

**Found by:** An independent test of the clients.

**How it showed:** The command printed a traceback, and HTTP sent a 500 inside a 200. `to_polars()` raised Polars's own
error.

**Cause:** Arrow writes no interval to Parquet, and Polars has none.

**Fix:** In Parquet it is text that DuckDB reads back. Polars gets a duration, or an error that names the column if it
has months.

**Test:** `tests/client/test_values.py`.
