# A header that came again was counted as a row

**Found by:** An independent test of the clients and readers.

**How it showed:** `cat a.csv b.csv` gave one row too many, if the second header lay past line 50.

**Cause:** Only the first 50 lines were compared with the header.

**Fix:** A repeated header makes every column text. So a file of two or more columns, all of text, is searched for it,
also where `header` is stated, and refused. That is two more passes of DuckDB when such a file is added.

**Test:** `test_csv_that_is_in_doubt_is_refused`, in `tests/tables/test_odd_text.py`.
