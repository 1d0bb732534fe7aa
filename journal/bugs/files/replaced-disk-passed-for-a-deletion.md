# A replaced disk passed for a deletion, and a rotated folder for a lost disk

Found by an independent test of upgrades and restores, a review of the fault checks, and a reproduction of the known
issues on real processes.

**How it showed.** Fresh answers lacked a replaced disk's rows, and its replicas were deleted. A subfolder that was
archived and made again failed every job.

**Cause.** 0.3.0's mark matched every disk. A folder's inode number was believed though a new disk gives it out again.
Any empty stand-in was taken for a mount point.

**Fix.** A disk must be the one that was noted, unless the folder has a generation. Disks are noted at the first look
after an upgrade. The fix for the archived folder was undone: see emptied-folder-passed-for-a-deletion.md.

**Cost.** A worker that restarts sends its listing whole once.

**Test.** `tests/tables/test_lost_disks.py`.
