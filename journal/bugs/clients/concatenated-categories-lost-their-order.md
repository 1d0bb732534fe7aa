# Concatenated ordered categories sorted out of order

**Found by** an independent test of uploads, as a lead.

**How it showed.** An Arrow column of two pieces, with `lo < hi` and `lo < mid < hi`, sorted as `lo, hi, mid`.

**Cause.** Arrow joins dictionaries in the order in which it meets their values.

**Fix.** The pieces get one order that keeps to each of theirs. Text decides what they leave open. If they disagree, the upload
is refused.

**Tests.** `test_pieces_with_different_categories_keep_the_order_of_each` and
`test_pieces_that_disagree_about_an_order_are_refused`, in `tests/client/test_uploads.py`.
