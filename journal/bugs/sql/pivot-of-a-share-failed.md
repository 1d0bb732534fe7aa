# The PIVOT of sorted shares of a total failed

**Found by:** An independent test of [the fix that caused it](unread-column-failed-a-pivot.md), before any release.

**How it showed:** A `PIVOT` of a sorted subquery with `sum(x) / sum(sum(x)) OVER ()` or `x / (SELECT ...)` failed with
a binder error about `TRY`.

**Cause:** Ties were broken by each such column under `TRY`. A leaf writes a window or a subquery in place of its
column, and DuckDB's `TRY` takes neither.

**Fix:** A column that rests on either is sorted by as it is.

**Test:** `test_a_pivoted_top_may_compute_with_a_subquery_or_a_window`, in `tests/sql/test_routes.py`.
