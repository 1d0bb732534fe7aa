# A repeated header was counted if `columns` renamed it

**Found by:** An independent test of this round's fixes of readers.

**How it showed:** `cat a.csv b.csv` with `header=True, columns=[...]` gave one row too many.

**Cause:** Rows were compared with the stated names.

**Fix:** They are compared with the file's first line.

**Test:** `test_a_header_comes_again_under_other_names`, in `tests/tables/test_doubtful_rows.py`.
