# A new file on an old disk passed for a rename

**Found by:** A review of the fix in old-disk-was-written-to.md, with a real snapshot of an ext4 disk.

**How it showed:** A data disk apart went back to a snapshot, and a loader wrote a file of the same size as a lost one.
Fresh answers lacked the lost file, and its replicas were removed.

**Cause:** A missing file counted as renamed if another had its size and inode. But a disk that has gone back gives out
the very same inodes again.

**Fix:** Such a file is read, and counts as renamed only if its bytes are the same.

**Cost:** One more read of each replicated file that would otherwise be in doubt.

**Test:** `test_a_new_file_in_a_lost_files_inode_is_no_rename`, in `tests/repair/test_upkeep.py`.
