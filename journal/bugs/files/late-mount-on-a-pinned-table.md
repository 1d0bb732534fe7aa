# A late mount kept deleted files in a pinned table

**Found by:** A review of the fix in late-mount-kept-deleted-files.md, on real processes.

**How it showed:** A replicated file of a pinned table was deleted while its worker was down, and the worker started
before its disk was mounted. Fresh answers had the file, even after a refresh.

**Cause:** A pinned table strikes off lost originals without a survey, and that path kept no record of them.

**Fix:** It keeps the same record, and names the originals again when their disk is back. The table is then stale, as
after any deletion, until a refresh takes it. Lost files with no other copy keep the notes of their folders.

**Test:** `test_a_deletion_counts_in_a_pinned_table_when_its_disk_is_mounted_late`, in `tests/repair/test_forgetting.py`.
