# Lists and picks swapped values for ones that compare equal

**Found by:** An independent test of the core, against DuckDB.

**How it showed:** Over a large table, `list` and `string_agg` gave 30 days for a month, 24 hours for a day, and 0.0 for
-0.0. `arg_max`, `first` and their like gave 0.0 for -0.0. Also, `string_agg` of a column of lists did not bind.

**Cause:** A list's state holds each distinct value once, with a count. A pick is the extreme of a struct, and DuckDB's
drops the sign of a zero in it.

**Fix:** Where the value's type has such twins, the struct gains a field that tells them apart (`sql/twins.py`): a float's
sign, or else the value's text. A picked float gets its sign back from that field. A zero inside a picked list or struct
still loses its sign, as it does in DuckDB. `string_agg` casts its value to text before it repeats it.

**Cost:** A boolean more in the state of a list or pick of floats. A list of intervals, or of nested values that hold floats
or intervals, also holds each distinct value's text. Neither was timed. A rollup that an earlier release stored for such a
call is of another aggregate than the query's.

**Test:** `test_a_list_keeps_values_that_only_compare_equal` and `test_a_pick_keeps_the_sign_of_a_zero`, in
`tests/sql/test_small_rows.py`.

An independent test of that fix found the sign still lost in a list beside a list of intervals. A list now takes it
from that field, as a pick does.
