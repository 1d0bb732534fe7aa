# A purge was clean beside the files of a dropped table

**Found by:** An independent review of the design. A scratch copy of the purged table had been dropped that day.

**Cause:** Origins were kept only in the entry, which a drop deletes.

**Fix:** A folder's record has its table's origins, and a purge sweeps the folders of ended heirs. One that 0.6.0 recorded with no origins is named.

**Test:** `test_a_dropped_table_loses_its_files_to_the_purge_of_its_source`.
