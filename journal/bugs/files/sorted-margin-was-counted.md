# A pivot table's margin was counted once the table was sorted by its labels

**Found by:** An independent comparison of what files read as, before and after `All` came to be an ordinary value.

**How it showed:** `pivot_table(margins=True).sort_index().to_csv()` puts `All` after `Alaska`. With one column of values,
the file was taken, and its sum doubled.

**Cause:** A lone `All` was a margin only in the first or last row.

**Fix:** It is one anywhere, if no label repeats in its column and no column of values is against it.

**Test:** `tests/tables/test_sorted_margins.py`.
