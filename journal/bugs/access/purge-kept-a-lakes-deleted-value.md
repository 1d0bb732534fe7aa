# A lake's deleted value outlived a purge

**Found by:** an independent test of the operator's tools.

**How it showed:** A row that a deletion vector had deleted held its file's greatest value, which stayed in a blob and
in new backups.

**Cause:** The summaries of files that are still in the table were kept, and they come from footers.

**Fix:** A purge blanks the ranges of files with deleted rows, and later surveys of that name do not take them again.

**Cost:** Such files of a purged table are pruned only by their partitions until their samples are built.

**Test:** `tests/purge/test_unseen.py`.
