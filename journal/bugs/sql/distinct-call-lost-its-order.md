# string_agg(DISTINCT ... ORDER BY ...) ignored its order

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** Over a join, `'0,1,10,11,2'` for `'11,10,9'`. The widened differential test then found that over
small tables it could be a binder error.

**Cause:** DuckDB sorts a distinct call only by its arguments, so the other keys were dropped. The binder's cast to
text made every key such a one.

**Fix:** The distinct values are listed with their sort keys, and sorted afterwards. `plan/checking.py` now fails a
lowering of calls that loses an argument, a filter or a sort key, and a rewrite that loses a column or changes a
type.

**Cost:** The checks walk the tree after each rewrite.

**Test:** `tests/sql/test_routes.py`, and `--writer forms` of `tests.differential.joined`.
