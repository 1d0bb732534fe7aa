# Full holders left new files without shards

Found by a review of what 0.6.0 admits.

**How it showed.** Two of five disks filled. The build stayed `delayed`, and jobs scanned the new files.

**Cause.** A shard that had spans kept its holders, however full.

**Fix.** A new span gives it holders with room, and one old holder stays until the repair has copied the rest.

**Test.** `tests/sharding/test_on_workers.py`.
