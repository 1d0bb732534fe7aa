# An empty partitioned output has no columns

**Found by** an independent test of the clients.

**How it showed.** A `COPY` of no rows with `PARTITION_BY` writes only `_SUCCESS`. To add it as a table fails with "there
are no files".

**Cause.** Each file lies in a partition, and there is none.

**Not fixed.** Two places for a file of no rows were tried by hand, and each breaks a reader that works today:

- In `k=__HIVE_DEFAULT_PARTITION__`, Arrow refuses the output, as it cannot guess the type of `k`.
- In the output's own folder, DuckDB no longer finds `k` when it reads several days' outputs by one `**` glob.

What is left to try is to keep the columns in `_SUCCESS`, and to let a table with no files take them from there.

**Test.** `test_no_rows_in_partitions_keep_their_columns` in `tests/unload/test_reading_back.py` is expected to fail.
