# The row of totals that pandas labels All was counted

**Found by:** An independent test of the clients and readers.

**How it showed:** The CSV file of `pivot_table(margins=True)` doubled every sum.

**Cause:** `All` was no label of a total.

**Fix:** It is among the doubtful labels, so its row is refused if it is the sum of the others. A margin of means is not.

**What the fix broke:** A review found that the lookup `1,Kids`, `2,Adults`, `3,All` was now refused, as 1 + 2 = 3. A first
column that only numbers the rows is no longer evidence against a doubtful label.

An independent test of the clients then found 4 to 12% of small files refused in which `All` is an ordinary value, as of a
device. Some of its rows add up to the rest in one column by chance. So it must now be the one first or last row, as
a margin is, or be a sum in two columns with none against, or in one to six digits.
 The worded labels are also tried without `All`, whose rows had spoilt their sums.

**Test:** `test_all_may_be_an_ordinary_value`, `test_the_margin_that_pandas_labels_all_is_refused` and `test_a_rows_own_number_is_no_sum`, in `tests/tables/test_doubtful_rows.py`.
