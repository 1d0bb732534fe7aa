# A distinct count from shards was 12% off after a worker died

**Found by:** An independent test of shards.

**How it showed:** A worker died while `count(DISTINCT user_id)` was being reduced, on data with a few NaNs.

**Cause:** The loop counts a shard's light keys, and the path that takes over when it declines lists them. The two
forms go to different partitions. Lost shards were read again in other tasks and could change form, while finished
partitions were kept.

**Fix:** Two reads of a shard are no longer taken to give the same state. If the first stage of a reduce needs its
inputs again after any run of shards was lost, it begins again. A new owner takes over no reduce that rests on
shards. Making both paths count was rejected: top Ns, `HAVING` and sparing also make the state turn on the read.

**Cost:** Such a loss, or a change of owner, repeats the whole reduce. The reads that survive are kept.

**Test:** `tests/planner/test_shards.py`: `test_no_partition_is_kept_...` and `test_no_reduce_of_shards_...`.
