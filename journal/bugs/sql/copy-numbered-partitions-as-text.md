# A partitioned COPY numbered its files out of order

**Found by** an independent test of sources and outputs.

**How it showed.** The hours came as 0, 1, 10, 11.

**Cause.** A task sorted its files by their folders' names.

**Fix.** It sorts them by each partition's first row.

**Cost.** None.

**Tests.** `test_partitions_are_numbered_in_the_order_of_the_rows` in `tests/unload/test_copy.py`.
