# A second restore undid drops and purges

**Found by:** An independent test of the operator's tools.

**How it showed:** The cluster served during a restore and after an interrupted one. Run again, the restore
brought back what had been dropped, deleted or purged, and it skipped a table whose name had been taken.

**Cause:** It loaded every key that was absent.

**Fix:** The cluster is closed to clients until a restore ends. Beginning one rewrites the fence and the
floor, which writes in flight expect, and then checks again that the cluster is empty. A second attempt
removes what the first loaded, and shuts it out. Backups also wait for a purge to delete its jobs, and hold
the purges, the deletions and the roster of workers.

**Cost:** Nothing can be read until the restore has ended. Backups are format 4.

**Test:** `test_an_unfinished_restore_serves_nobody_and_gives_way_to_another`,
`test_a_backup_waits_until_a_purge_has_deleted_its_jobs` and
`test_a_restored_cluster_knows_which_workers_are_absent`, in `tests/durability/test_restoring.py` and `test_restored.py`.
