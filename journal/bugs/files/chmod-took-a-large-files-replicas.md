# A chmod took a large file's replicas

**Found by:** A review of the repair of files, on real processes.

**How it showed:** After a `chmod` or `chown` of a file of over 8 MiB, its replicas were removed as replaced. It had one
copy until it was copied anew.

**Cause:** Such a file gets a new chunk at any change of its stamp, and replicas followed only a chunk's id.

**Fix:** They also follow a file whose hash of all its bytes is the same. A real rewrite still removes them at once, as
they are no copies of the new file, and they lie in `file-copies/removed` for a day.

**Test:** `test_a_large_file_keeps_its_replica_through_a_chmod_but_not_a_rewrite`, in `tests/repair/test_upkeep.py`.
