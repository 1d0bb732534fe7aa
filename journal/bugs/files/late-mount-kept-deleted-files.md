# A disk that was mounted late kept its deleted files

**Found by:** An independent test of the core, on real processes.

**How it showed:** Two replicated files were compacted while their worker was down, and it started before its disk was
mounted. Fresh answers then counted them beside the new file.

**Cause:** The empty mount point had the originals struck off as lost, and nothing asked about them again.

**Fix:** The table remembers them with their folders, as it does for a forgotten worker. Once one of those folders is
there again, they are judged anew.

**Cost:** As for a forgotten worker. For a disk with no file left, see emptied-disk-was-mounted-unnoticed.md.
For pinned tables, see late-mount-on-a-pinned-table.md.

**Test:** `test_a_deletion_counts_when_its_disk_is_mounted_late`, in `tests/repair/test_forgetting.py`.
