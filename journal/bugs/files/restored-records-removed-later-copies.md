# A restored record removed copies that were made after it

**Found by:** An independent test of the operator's tools, on real processes.

**How it showed:** A file was away when a backup was taken, came back, and was then left to replicas by a drain. After a
restore, fresh answers lacked it. If it had only been moved away, its last copies went to `removed` for a day. If it had
been purged and then accepted, they were deleted at once.

**Cause:** A file that comes back with its stamps gets the same replica id, and the same digests. The record that it was
back lay only in the lost ledger, so the backup's record of its end passed for proof.

**Fix:** A label says when a table last began to count its file, and is written again whenever the file gets a new chunk.
A restore marks each record with the time up to which it knew the files, and `Replica.outlives` compares the two.

- A restored record of deletions removes nothing. A replica that is later than it is taken back. An earlier one is set
  aside and named, and does not count.
- A restored purge deletes only the earlier ones. For a later one, the table is stale until it is refreshed with
  `accept_erased` or purged again. So the label alone never makes an erased file count.

Records of the cluster's own history are not compared by time, so clocks matter only across a restore.

**Rejected:** A new id for a file that comes back. An older backup, which has the file under its first id, would then have
found no replicas of it. A count of each id's deletions goes back with the ledger, and so can be reached twice.

**Cost:** Labels, `Retired` and `Purge` gain fields. An add writes the labels of the replicas that it keeps again. A
replica of a deleted file, on a worker that was absent from the deletion until after a restore, may stay until a purge.

**Later:** See `slow-clock-dated-labels-before-a-purge.md` and `restored-purge-spared-a-deleted-file.md`.

**Test:** `tests/repair/test_restored_records.py`, and the steps `restore_a_deletion` and `restore_a_purge` of
`faults/replicas.py`.
