# A purge stayed clean after a restore brought its rows back

**Found by:** An independent test of the operator's tools. A cluster was emptied, and given a backup from before its purge.

**Cause:** A cluster keeps its own purges beside the backup's.

**Fix:** A restore marks each that the backup lacks as undone. Its report names the table until it is purged again.

**Test:** `test_a_restore_in_place_undoes_a_later_purge_and_counts_each_job_once`.
