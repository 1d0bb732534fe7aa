# Racing INSERTs failed with "there is no blob"

**Found by** an independent test of limits.

**How it showed.** Sixteen clients inserted into one Iceberg table, and jobs failed for good. Thirty got a quarter of one
client's throughput.

**Cause.** A writer waited only 1 s for its turn, so all raced. The losers' drafts filled a cache of 256, and each read
walked the cache, which marked the old ones as used.

**Fix.** An attempt owns its drafts until it ends, and the cache has only spares. Edits wait in line, and share commits. See
[the design](../../design/durability/writers-take-turns.md).

**Test.** `tests/blobs/test_drafts.py`, `tests/writes/test_turns.py`, and `test_a_crowd_of_inserts_all_count_once`.
