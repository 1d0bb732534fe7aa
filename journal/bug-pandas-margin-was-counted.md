# The row of totals that pandas labels All was counted

**Found by:** An independent test of the clients and readers.

**How it showed:** The CSV file of `pivot_table(margins=True)` doubled every sum.

**Cause:** `All` was no label of a total.

**Fix:** It is among the doubtful labels, so its row is refused if it is the sum of the others. A margin of means is not.

**Test:** `test_the_margin_that_pandas_labels_all_is_refused`, in `tests/tables/test_doubtful_rows.py`.
