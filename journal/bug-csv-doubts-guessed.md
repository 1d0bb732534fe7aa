# Some doubts in a CSV file were settled by a guess

**Found by:** An independent test of files as users save them.

**How it showed:** A semicolon file was split at its decimal commas. A stated DECIMAL read `1.500` as 1.5. A
total that was a cent off was counted. `%Y` read `24` as the year 24.

**Cause:** Each check was too narrow: the first of tied separators won, points were doubted only for DOUBLE,
and one total had to be exact.

**Fix:** Each is refused. A total beneath a single row is still counted, as two equal values prove little.

**Test:** `test_csv_that_is_in_doubt_is_refused`, in `tests/tables/test_odd_text.py`.
