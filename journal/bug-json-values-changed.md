# JSON values were changed, or failed every job

**Found by:** An independent test of files as users save them.

**How it showed:** Long numbers read as text were rounded. A key with `{}` read as null. An array with no end
was counted. A key that was only `""` in one file failed beside numbers.

**Cause:** DuckDB prints a fraction from a DOUBLE and needs no `]`. `{}` was replaced inside strings too, and
a column with no values was parsed as the table's type.

**Fix:** The first and third are refused, and the others are read rightly. `1.10` as text is still `1.1`, as
DuckDB keeps no spelling.

**Test:** `test_json_that_would_be_changed_is_refused`, `test_odd_json_is_read_as_written`, in
`tests/tables/test_odd_text.py`.
