# A compaction during a restart was in doubt

**Found by:** A review of the fix in old-disk-was-written-to.md, by 26 kinds of upkeep on real processes.

**How it showed:** A worker's data was on a disk apart from its folder. While it restarted, its newest files were
compacted, overwritten or deleted. The table then counted them from their replicas, and was stale until an operator
removed them. Before that fix, it had been right.

**Cause:** A return to a snapshot would leave the same files, and nothing ruled that out.

**Fix:** An ext4 or XFS disk cannot go back while it is mounted. Unlike a mount id, the inode of its folder in `/sys/fs`
is not given out again within a boot. At each start a worker notes those in a new file, `mounted`, each with the time at
which it first saw it (`worker/sources/mounting.py`). A file that came after that time is in no doubt.

**Cost that is left:** The doubt remains after a reboot or a new mount, on other file systems, without `/sys`, and for
files that are older than the worker's first start on that mount.
For those, see compaction-across-a-reboot-was-in-doubt.md.

**Test:** `tests/repair/test_upkeep.py`.
