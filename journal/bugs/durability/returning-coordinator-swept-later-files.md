# A returning coordinator repeated a purge's sweep on later files

**Found by:** An independent test of the operator's tools. It spoilt the backup that had been taken after the purge.

**Cause:** Each coordinator swept the table's folders as part of cleaning its own disk.

**Fix:** The purge records its folders, and one coordinator sweeps each once and strikes it off.

**Test:** `test_a_coordinator_that_missed_a_purge_deletes_no_later_file`.
