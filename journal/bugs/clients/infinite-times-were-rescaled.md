# An infinite timestamp of another unit became a finite one

**Found by:** The test of each type's extremes, once it had every type.

**How it showed:** Over Postgres, an infinite `TIMESTAMP_MS` came as 1969-12-31 23:59:59.999, and a `TIMESTAMP_NS` as a day in
2262. A Parquet download of an infinite `TIMESTAMP_S` was reset.

**Cause:** DuckDB's infinities are the largest numbers in every unit, and Arrow scaled them.

**Fix:** `spelling.in_unit` scales only the finite ones, for Postgres and for Parquet.

**Test:** `test_postgres_gives_what_duckdb_reads_back` and `test_binary_formats_give_what_duckdb_reads_back`, in
`tests/client/test_values.py`.
