# The row of totals that pandas labels All was counted

**Found by:** An independent test of the clients and readers.

**How it showed:** The CSV file of `pivot_table(margins=True)` doubled every sum.

**Cause:** `All` was no label of a total.

**Fix:** It is among the doubtful labels, so its row is refused if it is the sum of the others. A margin of means is not.

**What the fix broke:** A review found that the lookup `1,Kids`, `2,Adults`, `3,All` was now refused, as 1 + 2 = 3. A first
column that only numbers the rows is no longer evidence against a doubtful label.

**Test:** `test_the_margin_that_pandas_labels_all_is_refused` and `test_a_rows_own_number_is_no_sum`, in `tests/tables/test_doubtful_rows.py`.
