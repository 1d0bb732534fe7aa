# A replaced disk behind a link passed for a deletion

**Found by:** An independent test of files on workers' disks.

**How it showed:** A folder was a link into a second disk, which was replaced and got one new file. Fresh answers lacked
the old files, and their last replicas were removed.

**Cause:** Only the mount points among a path's own parents were noted, and not one above a link's target.

**Fix:** Each link's target is noted with its disk. If the target is the same and the disk is not, the files are lost.
A link that is switched is still a change. A stored table gains the note when its folders are next checked.

**Test:** `tests/tables/test_linked_disks.py`.
