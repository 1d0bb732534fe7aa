# Damage or a swap that left a file's change time was read for good

**Found by:** A review of the manual's limits.

**How it showed:** A flipped bit in a page with no checksum changed a sum, with no error.

**Cause:** A process verified a file's fingerprint once for each change time and inode.

**Fix:** It does so again after ten minutes, and at every read where the file system makes up its inodes. That covers
every byte of a file of up to 8 MiB, and both ends of any other. The job then fails by the file's name.

**Cost:** Each executor hashes a small file again every ten minutes. On FUSE, SMB and 9p it does so at each read.

**Tried:** Holding a large file to the hash of all its bytes at each read. For 238 MB in the page cache that took 0.038 s
of CPU, beside 0.049 s to sum one column of eight and 0.008 s for a narrow range. From a disk it reads 8 and 160 times
the bytes. See large-file-damage-was-read.md for the way that was taken.

**Left open:** The ten minutes, and rollups and samples after a swap.

**Test:** `tests/tables/test_trust.py`. No real FUSE mount was used.
