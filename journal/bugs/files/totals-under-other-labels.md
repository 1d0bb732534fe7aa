# Rows of totals under other labels were counted twice

**Found by:** An independent test of the clients and readers.

**How it showed:** `SUM,35`, `Total: Account,35` or `Total for East,35` below 10, 20 and 5 gave 70.

**Cause:** The quick search for labels knew only `Sum`, and few words could follow `Total`. A product such as
`Acme Total` also hid a true `Total`, as it was left out of the sum that this was compared with.

**Fix:** Any label with such a word counts. The plain labels, the usual ones and then all are each compared with the
other rows. Under the widest, a row that only equals one other is no total. A NaN among the values no longer hides one.

**Test:** `test_true_totals_are_refused` and `test_an_ordinary_csv_file_needs_no_option`, in
`tests/tables/test_ordinary_files.py`.
