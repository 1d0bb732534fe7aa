# A union could not be sorted by `t.k`, and a repeated name was changed

**Found by:** An independent test of the fix for [an item that hid a column](name-of-an-item-hid-a-column.md).

**How it showed:** With `SELECT k, 2025, "2025" FROM p` as an arm, a union's `ORDER BY p.k` failed with a binder error. Above a `PIVOT`,
that `SELECT` gave the names `2025, 2025_1`, where DuckDB repeats the name.

**Cause:** That fix names such columns from a `SELECT` around the arm. This hid `p` from the sort, and a subquery's names cannot repeat.
Any other rewrite of an arm hid its tables too, so `SELECT k, count(*) FROM events GROUP BY 1 UNION ALL ... ORDER BY events.k` failed as well.

**Fix:** `sort_by_position` finds `t.k` where an arm shows it as `k` or by a star. `sql/naming.py` gives the names in a select list.

**Test:** The cases of `tests/sql/nested.sql` that say "ordered by a table's column" or "named as a column of a PIVOT".
