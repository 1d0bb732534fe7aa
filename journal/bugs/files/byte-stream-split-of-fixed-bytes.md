# Fixed-length values in `BYTE_STREAM_SPLIT` failed jobs

**Found by** an independent test of file readers, as a lead.

**How it showed.** A job that read a Parquet decimal, a `float16`, a UUID or fixed-length bytes in that encoding failed. The
message named the file and the encoding. The table's other columns could be read. 0.2.0 had the same DuckDB, and failed too.

**Cause.** DuckDB decodes it only for integers and floats. Foresum's own decoder reads shorter decimals, but only in the scans that it serves.

**Fix.** Such a file's shape says that it needs a copy, in the field that CSV uses for that. When a query has DuckDB read such a column,
Arrow first writes the query's columns and row groups to a temporary file. If a column's type would differ there, the job fails and names it.
A file that an earlier release inspected has no such note until its table is added again.

**Cost.** Those reads decode twice, and need temporary space for the columns. They failed before. Other reads of such a file parse its footer once more.

**Test.** `test_fixed_length_values_in_byte_stream_split_are_read` and the two after it, in `tests/tables/test_parquet.py`.
