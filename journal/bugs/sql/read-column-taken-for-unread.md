# A column that was read was taken for unread

**Found by:** An audit of the latest fixes, against DuckDB.

**How it showed:** Lists side by side came unpaired, and tied picks made a row that never was, when one of them was read
only through an alias in the next `SELECT` up, through `z.*`, or through an `unnest` of a struct. A search for more found
the same for a second column of one name (`b_1`), `unnamed_subquery2`, a named `COLUMNS`, a sort by position or by `ALL`,
and a key of `GROUP BY ALL`.

**Cause:** `sql/unread.py` follows names, and missed these ways to read one. Unread calls are settled apart from the others.

**Fix:** It follows aliases back through a select list, and counts each of those ways as a read. An item that may stand for
several columns has no name to follow, so it is always read.

**Test:** `test_lists_pair_up_however_they_are_read`, `test_picks_are_of_one_row_where_one_only_sorts_or_groups` and
`test_a_column_that_only_unread_ones_use_is_not_computed`, in `tests/sql/test_small_rows.py`.
