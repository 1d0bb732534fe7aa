# Fixed-length values in `BYTE_STREAM_SPLIT` fail a job (open)

**Found by** an independent test of file readers, as a lead.

**How it shows.** A job that reads a Parquet decimal of over 38 digits, a `float16` or fixed-length bytes in that encoding fails. The
message names the file and the encoding. The table's other columns can be read.

**Cause.** DuckDB decodes it only for integers and floats. Foresum's own decoder reads shorter decimals, but only in the scans that it serves.

**Tried.** Only the reproduction. A fix would have Arrow rewrite such a file before DuckDB reads it, as is done for some text files.

**Test.** `test_a_wide_decimal_in_byte_stream_split_is_read` in `tests/tables/test_parquet.py`, which is expected to fail.
