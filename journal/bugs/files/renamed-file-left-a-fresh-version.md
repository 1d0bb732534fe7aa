# A renamed file dropped out of fresh answers

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** A file that was renamed twice was in neither name for a moment: 1,000,000 rows for
2,000,000.

**Cause:** The loss of the old name was committed, and the failure to inspect the new one was hidden, as that
file was young.

**Fix:** A version that loses a chunk while it leaves out a file that may have rows is not committed. After 10
s it is, as stale. A new Parquet file with no footer has no rows, and holds nothing up.

**Test:** `test_no_version_has_neither_the_old_rows_nor_the_new`, in `tests/tables/test_unseen.py`.
