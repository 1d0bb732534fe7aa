# Answers of 200 kB filled the coordinators' disks, and the cluster stayed down

**Found by:** An independent test of the limits, on three disks of 450 MB. All reached 0 bytes together. etcd died, and no job could be deleted.

**Cause:** The reserve held back only blobs of over 256 kB, and expiry went by `kept_mb` alone.

**Fix:** Every blob has a floor. Beats carry each disk's room, and by what a majority has, old jobs expire and new work is refused.
See [the design](../../design/durability/short-disks.md).

**Test:** `tests/durability/test_room.py`, `test_no_blob_takes_the_ledgers_room` and `tests/e2e/test_full_coordinators.py`.
