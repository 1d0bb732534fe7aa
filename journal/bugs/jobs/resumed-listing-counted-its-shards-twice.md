# A resumed job hung if one of its stages listed rows from shards

- **Found by.** The reproduction of [an older fault](failover-failed-a-job-with-a-limit-stage.md), in which 2 jobs of 12 never ended.
- **Cause.** The next owner of such a stage scans again all that its last snapshot listed. It did so even for chunks that it was also reading
  from shards. The count of chunks then passed the number wanted, unless the shards came in before any file did.
- **Fix.** Chunks in the shards are left out of those scans. Nor are they ever outranked, as they must be scanned if the shards are lost.
- **Test.** `tests/planner/test_waves.py`. The differential test of shards now also has some jobs resume from another's early snapshot.
