# Compacted parts counted twice after a restore

Found by an independent test of the operator's tools.

**How it showed.** A worker that had missed a compaction returned to a restored cluster, and its parts counted beside the merged
file.

**Cause.** Their tombstones were newer than the backup.

**Fix.** Workers remember digests of the paths and sizes that they have listed. In a restored cluster, a returning worker's new
file is held to those, and gets a tombstone. That needs the other worker to be connected at that moment. A `remove` since the
backup is not covered, as no worker saw it.

**Test.** `tests/repair/test_recalled_files.py`.
