# A job of fragments failed where its shards did

**Found by** a review of the design, by reading.

**How it showed.** A join or window whose task ran out of memory on shards failed, while an aggregate goes on to the
files. It was shown with a planted failure, and not on a cluster.

**Cause.** The rule was written for each route by itself.

**Fix.** Any failure of the query on shards now counts as a holder that cannot give them, so the job begins again on the
files. A query that is truly wrong takes longer to fail.

**Test.** `test_only_the_files_can_fail_a_query` in `tests/exchange/test_shards.py`.

The same goes for a holder whose disk is too small. If the shard's other holder was dead, the job retried for ever.
