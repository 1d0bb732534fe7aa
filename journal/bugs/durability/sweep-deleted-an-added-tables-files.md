# A sweep deleted the files of a table that was added from them

**Found by:** An independent test of the operator's tools. A table was added from a written table's metadata after `outputs` had changed, and lost
its older files once that was dropped.

**Cause:** A folder was spared only for entries whose source began with its path, as text.

**Fix:** A sweep matches the folder's files with the chunks of every entry, by their random names and by inode. Sizes choose the candidates, so few
are looked at.

**Test:** `tests/writes/test_litter.py`, with links to a folder and to a file.
