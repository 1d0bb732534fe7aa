# A purged view's text stayed in a receipt

**Found by** independent tests of access and of the operator's tools.

**It showed** as the view's SQL in the ledger after a drop and a purge.

**Cause.** The receipt of its `CREATE VIEW` held the whole entry, and a purge blanked only errors and warnings.

**Fix.** Statements no longer write receipts, and a purge blanks the view in those that earlier releases wrote.

**Test.** `test_a_views_text_leaves_the_receipt_that_an_earlier_release_wrote`
