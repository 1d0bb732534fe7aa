# Picks over a large table's groups made a row that is not there

**Found by:** An audit of the fixes of SQL, against DuckDB.

**How it showed:** `SELECT arg_max(id, n), arg_max(h, n) FROM (SELECT id, h, max(k) n FROM large GROUP BY id, h)` gave one
tied group's `id` and another's `h`. So it did over a `DISTINCT` or a `LIMIT` of a large table.

**Cause:** `sql/picks.py` left such calls as they were, for DuckDB to take the first row that it meets. But an aggregation
of groups is folded like one of rows, where each call breaks its tie by its own value.

**Fix:** Picks of several values get common sort keys wherever their `FROM` reads a large table.

**Cost:** Over groups, n picks by one order now have n sort keys each, as they do over rows. That was not timed.

**Test:** `test_picks_over_groups_that_tie_are_of_one_group`, in `tests/sql/test_small_rows.py`.
