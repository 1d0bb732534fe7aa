# A forgotten worker's deletion did not count after a drop and an add

**Found by:** A review of the fix in deletion-on-a-forgotten-worker.md.

**How it showed:** A worker was forgotten, and its table was dropped and added again. The worker returned without one of
its files, and fresh answers still had that file.

**Cause:** Only the old table knew what the worker had held.

**Fix:** A replica's label says it too, in a new last field, `forgotten`. A table that takes the replica back copies that
into `Places.given_up`, so the worker's return is judged as in the old table. No sweep reads the field: among the
label's `homes`, it would let a worker that was cleared for a new start have the last copies removed.

For a return between the drop and the add, see forgotten-worker-returned-to-no-table.md.

**Test:** `test_a_deletion_on_a_forgotten_worker_counts_in_a_new_table`, in `tests/repair/test_forgetting.py`.
