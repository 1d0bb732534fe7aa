# A killed backup left its draft

**Found by** a review of the known limits of backups.

**How it showed.** After SIGKILL, a hidden file with uploads and answers lay beside the backups.

**Cause.** The draft had a name while it was written, and only the command itself removed it.

**Fix.** It is written with `O_TMPFILE`, and named only once it is whole and synced, just before its rename. A file system
with no such files, as NFS, still gets a named draft.

**Test.** `tests/durability/test_killed_backup.py`.
