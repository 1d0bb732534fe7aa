# A failed restore blocked sweeps, purges and a good backup

**Found by:** An independent test of the operator's tools.

**How it showed:** After `the backup is damaged`, another backup was refused and every purge hung, also after
a restart.

**Cause:** The restore left its mark before it had checked the file, and only that same file could remove it.

**Fix:** The whole file is checked first, and any restore replaces an unfinished one. A mark that an earlier
release left is removed at the start, with any half-loaded jobs.

**Cost:** A restore reads its file twice.

**Test:** `test_a_damaged_backup_is_refused_before_the_cluster_is_touched` and
`test_a_restore_that_an_earlier_release_gave_up_holds_up_no_purge`, in `tests/durability/test_restoring.py` and `test_restored.py`.
