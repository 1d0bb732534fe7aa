# After an upgrade, a small file's false footer still hid rows

**Found by:** An independent test of the operator's tools.

**How it showed:** In a table of 0.2.0 with `samples=False`, `count(*) WHERE x > 5000` was 0 for 4,999, with no warning. A fresh add was right.

**Cause:** Small files are held to their footers as they are inspected. The upgrade looked at old Parquet files only for their durations' units.

**Fix:** That look now takes in every local file of up to 8 MiB, a lake's too. One whose footer is disproved becomes a new chunk, with no
statistics. A false "all null" fails the table's jobs, as it fails an add. To call every old Parquet shape outdated would have been
shorter, but a pinned table that has lost one file would then have answered nothing.

**Cost:** Once, the first job after an upgrade waits for the small files to be read, and so for any worker that alone holds one.

**Test:** `tests/tables/test_old_tables.py`.
