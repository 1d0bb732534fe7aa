# A planner kept 64 tables with new holders, however large

**Found by:** A review of every cache. It was not seen to exhaust a node.

**Cause:** Each version of a table whose files had moved was kept, up to a count.

**Fix:** They count for their bytes, as loaded versions do.

**Test:** `test_a_planner_keeps_only_so_many_bytes_of_tables_with_new_holders`, in `tests/e2e/test_cache_sizes.py`.
