# Removing a lost disk's link made its table stale

**Found by:** An independent test of the fix in `emptied-disk-was-mounted-unnoticed.md`, on real processes.

**How it showed:** A disk was lost, and its files were repaired. The operator removed its link, and they were put in doubt.

**Cause:** The nearest folder that was left was the one that had been noted, which passed for the disk's return. But that
folder lay above the link, on another disk.

**Fix:** A folder shows nothing of a disk whose mount point or link is missing below it (`tables/sources/mounts.py`).

**Test:** `tests/repair/test_tidied_disks.py`.
