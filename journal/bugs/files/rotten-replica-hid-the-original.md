# A rotten replica hid its worker's own original

Found by a review of the care of last copies.

**How it showed.** In a unit test, a worker with a sound original and a leftover rotten replica failed its scan, and its
copy did not count.

**Cause.** A scan preferred any replica, and the repair noted damage by worker and not by copy.

**Fix.** An untouched original comes first, in scans and in copies to peers. Damaged originals and replicas are counted
apart.

**Cost.** One more `stat` for each read of a file that has replicas.

**Test.** `tests/repair/test_safety.py`.
