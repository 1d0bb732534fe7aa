# A COPY into many partitions lost its order within each

**Found by:** An independent test of clients.

**How it showed:** With 300 partitions, the rows of a file did not follow the `ORDER BY`.

**Cause:** DuckDB's writer reorders the rows when it parts them among many folders.

**Fix:** The rows are sorted by partition and place before they are written.

**Cost:** One more sort in each task of a partitioned `COPY`.

**Test:** `tests/e2e/test_routes.py::test_the_rows_of_each_of_many_partitions_are_in_order`.
