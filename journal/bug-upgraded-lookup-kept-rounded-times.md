# An upgraded table's stored rows kept the times that 0.4.0 had rounded

**Found by:** An independent test of upgrades.

**How it showed:** With a stated `TIMESTAMP_S`, a scan counted 800,000 rows before a day, and a join 720,000.

**Cause:** Such times are now cut and not rounded, but the rows that joins use had been stored by 0.4.0.

**Fix:** The stored rows of a table with a stated date or time are dropped once, and the next join reads the files.

**Left open:** Its rollups, shards and files' ranges are still those of 0.4.0, and a list that a new add would refuse is
still read. Raising the edition would have every table built again, and there was no time to test that.

**Test:** `tests/tables/test_converted_rows.py`.
