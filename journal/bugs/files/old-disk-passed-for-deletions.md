# A disk that was put back from a snapshot deleted newer files

Found by a review of the care of last copies, and an independent test on real processes with an ext4 image.

**How it showed.** Fresh answers lacked the files that came after the snapshot, and had the old rows of corrected ones.
Their replicas were removed.

**Cause.** A snapshot keeps all by which a folder is known, so the files passed for deleted or rewritten.

**Fix.** To delete or replace a file changes its folder. So if a restarted worker has the same folder, last changed
before the file came, that file is lost, and an older one at its path is outdated (`tables/sources/rewinding.py`).

**Cost.** It cannot tell if something writes to that folder before the worker is first listed. For that, see
old-disk-was-written-to.md.

**Test.** `tests/repair/test_old_disks.py`. It stands in for the folders' times, as it mounts nothing.
