# Every job on an old table with many shapes waited five seconds

**Found by:** An independent test of the fix for pandas' index, on tables that 0.4.0 stored.

**How it showed:** A table had 600 Parquet files, each with its own set of optional columns. After the upgrade, every
query took 5.1 s where it had taken 0.03 s, for as long as the table lasted. An index in it would never have been found.

**Cause:** An upgrade inspects two files of each old shape for an index. It gave up after five seconds, and the next job
began again from the first file.

**Fix:** The search goes on in the background, and a later upgrade takes its result. Only the one that begins it waits.

**Left open:** A job that comes after those five seconds, and before the search ends, reads the table as 0.4.0 did.

**Test:** `test_a_slow_search_is_made_once_and_ends`, in `tests/tables/test_slow_upgrades.py`.
