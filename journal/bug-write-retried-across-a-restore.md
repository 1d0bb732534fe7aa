# A write that was retried across a restore undid a newer one

**Found by:** A second independent test of the operator's tools.

**How it showed:** An upload with both headers, sent again after a restore, replaced a later upload.

**Cause:** Its revision was of the old ledger, and so above every mark of the new one. Receipts are not backed
up.

**Fix:** Each restore begins an era, which is added to the revisions that clients are given, in their high
bits. A revision of another era is older than the floor, and the write is refused.

**Limit:** Eras are drawn from 8,191, so two restores share one that rarely.

**Test:** `test_nothing_from_before_a_restore_into_the_same_cluster_is_believed`, in
`tests/durability/test_restored.py`.
