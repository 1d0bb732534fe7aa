# JSON values were changed, or failed every job

**Found by:** An independent test of file readers.

**How it showed:** Long numbers read as text were rounded. A key with `{}` read as null. An array with no end
was counted. A key that was only `""` in one file failed beside numbers.

**Cause:** DuckDB prints a fraction from a DOUBLE and needs no `]`. `{}` was replaced inside strings too, and
a column with no values was parsed as the table's type.

**Fix:** The array is refused, and the others are read rightly. Fractions that become text are read from a copy in
which they are strings. Inside a value of the type `JSON`, one that a DOUBLE would round is refused.

**Cost:** A scan of such a column took 3.4 s of CPU for 0.3 s, on 74 MB (one run, on a busy AMD EPYC). A stored
dialect gains `fractions_as_text`.

**Test:** `test_json_that_would_be_changed_is_refused` and `test_odd_json_is_read_as_written`, in
`tests/tables/test_odd_text.py`, and `test_json_numbers_in_text_are_as_written`, in `tests/tables/test_copies.py`.
