# An empty coordinator vouched for a drain

**Found by:** An independent test of drains, on real processes.

**How it showed:** A coordinator was lost, and an empty one took its place. A worker drained before the restore began,
exited with 0, and was retired. After the restore, jobs waited for its file, which had no other copy.

**Cause:** With no tables, no file was short of copies, and that passed for proof.

**Fix:** A ledger that has never had a table or a restore vouches only for a worker whose data folder has no files. Any
other exits with 3, and says why. That also holds in a cluster that is truly new, as the two look alike.

**Test:** `test_an_empty_coordinator_does_not_vouch_for_a_workers_files`, in `tests/repair/test_forgetting.py`.
