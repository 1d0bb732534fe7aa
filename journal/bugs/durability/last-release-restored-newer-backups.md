# The last release restored newer backups

**Found by:** An independent test of backups, on real processes of both releases.

**How it showed:** 0.4.0 restored a backup of this release with no complaint. It knows nothing of replicas that are set
aside or of originals that are struck off, which is why it must refuse the folders too.

**Cause:** The folders' formats were raised, and the backup's was not.

**Fix:** Backups have format 6. Earlier formats still restore.

**Test:** `test_a_backup_has_a_format_that_the_last_release_refuses`, in `tests/durability/test_restoring.py`.
