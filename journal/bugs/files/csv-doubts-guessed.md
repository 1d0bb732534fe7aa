# Some doubts in a CSV file were settled by a guess

**Found by:** An independent test of file readers.

**How it showed:** A semicolon file was split at its decimal commas. A stated DECIMAL read `1.500` as 1.5. A
total that was a cent off was counted. `%Y` read `24` as the year 24.

**Cause:** Each check was too narrow: the first of tied separators won, points were doubted only for DOUBLE,
and one total had to be exact.

**Fix:** Each is refused. So are subtotals such as `East Total`, a total beneath one row if every number matches,
`BST` under `%Z`, and a file that shares its types and no name with another, as a part with no header does.

**Test:** `test_csv_that_is_in_doubt_is_refused`, in `tests/tables/test_odd_text.py`, and
`test_what_is_in_doubt_is_refused`, in `tests/tables/test_copies.py`.
