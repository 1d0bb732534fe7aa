# Two zones gave shards two copies of three

Found by an independent test of large pools.

**How it showed.** With `copies=3`, each shard had two copies, and none was counted as short.

**Cause.** Placement had one kind of failure domain, with one copy in each. Two hosts did the same.

**Fix.** With too few, it uses hosts or workers, and keeps the three from sharing a zone.

**Test.** `tests/repair/test_zones.py`.
