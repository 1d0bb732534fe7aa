# A change of rights made an old copy pass for a rewrite

Found by an independent test on real processes.

**How it showed.** After `chmod -R` on a worker with a refused old copy, fresh answers had the old rows, and the
correction's last replicas were removed.

**Cause.** An old copy was known only by its change time.

**Fix.** It is also known by its worker, inode and size, and is then judged by when its bytes were written.
`sources/outdating.py` has the one rule.

**Cost.** A correction of the same size that is copied in place with an earlier modification time leaves the table stale
until it is touched.

**Test.** `tests/repair/test_old_disks.py`.
