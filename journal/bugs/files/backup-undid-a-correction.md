# A backup on a new disk undid a correction

**Found by:** An independent test of the core, on real processes.

**How it showed:** A corrected file's disk died, and an older backup was put on the new one. Fresh answers had the old
rows, and the correction's replicas were removed.

**Cause:** Old copies were known only by their stamps and inodes, which a restore makes anew.

**Fix:** Where only replicas are left of a file, a copy with other bytes and an earlier modification time is outdated
(`outdating.restored`). The table keeps the correction and is stale. To take the copy after all, `touch` it.

**Cost:** Restored files of the right size are read once more. For a backup that does not keep modification times,
see backup-without-times-undid-a-correction.md.

**Test:** `test_a_backup_on_a_new_disk_does_not_undo_a_correction`, in `tests/repair/test_old_disks.py`.
