# A write that was retried across a restore undid a newer one

**Found by:** A second independent test of the operator's tools.

**How it showed:** An upload with both headers, sent again after a restore, replaced a later upload.

**Cause:** Its revision was of the old ledger, and so above every mark of the new one. Receipts are not backed
up.

**Fix:** Each restore begins an era, which is added to the revisions that clients are given. A revision of another era is
older than the floor, and the write is refused.

At first an era was 13 high bits, so one pair of restores in 8,191 shared one. Now it is any of 2^52 offsets, and a revision
counts only if the ledger has reached it, give or take a million. A restored ledger takes another's revision about once in
4 billion restores. The restore's time was rejected as the offset: two clocks that differ by minutes would fail every time.

**Tests:** `test_nothing_from_before_a_restore_into_the_same_cluster_is_believed`, in `tests/durability/test_restored.py`, and
`test_no_revision_of_one_restore_is_taken_for_anothers`, in `tests/durability/test_restoring.py`.
