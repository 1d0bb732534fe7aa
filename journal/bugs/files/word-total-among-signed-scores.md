# The word `total` in a list of scored words was taken for a total

**Found by** an independent test of the readers, in one of about 1,000 public CSV files.

**How it showed.** The file was refused. That word's score was 9.655701, and the 3,000 others summed to 9.83.

**Cause.** Each value was allowed the rounding of two places, up to 2% in all. Signed values that cancel have a sum of the size of
one value, so one row in some hundreds comes that near.

**Fix.** If the sum is smaller than the largest value, each is allowed only the rounding of its own digits, and the sum 0.1% more.
An independent check found that zeros which pad a rounded value let a true total through, so they do not count.

**Test.** `test_scores_that_cancel_have_a_total_only_within_their_own_rounding` in `tests/tables/test_doubtful_rows.py`.
