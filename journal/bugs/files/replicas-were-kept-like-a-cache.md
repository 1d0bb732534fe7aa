# A replica was deleted for its index, and read without its checksums

Found by a review of the design, and an independent test of the pool under stress.

**How it showed.** One changed bit in `.index` deleted a file's only copy. One changed bit in a large replica gave a
wrong exact answer.

**Cause.** The store treated replicas as it does pieces that can be made again, and scans went by the change time.

**Fix.** The store never deletes a durable piece. A replica has a spare index, and a small one gets a new index from its
fingerprint (`worker/sources/shelf.py`). A scan checks the extents that it may read.

**Cost.** Each scan of a replica reads its wanted bytes once more, for their CRC. Each new replica takes two more synced
files.

**Test.** `test_a_last_replica_outlives_damage_to_its_index`, `test_a_replica_is_checked_as_it_is_read`.
