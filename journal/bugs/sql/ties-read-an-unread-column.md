# A sorted subquery failed on a column that nothing read

**Found by:** An independent test of the fixes of SQL.

**How it showed:** `SELECT max(id) FROM (SELECT id, code::INT n FROM t ORDER BY id LIMIT 3)` failed on the cast, over an upload.

**Cause:** Ties were broken by every column, in sorts and in windows, so DuckDB could prune none.

**Fix:** `sql/unread.py` finds the computed columns that nothing names, and they break no ties. A later
independent test found that it missed `REPLACE` and lists of aliases, and that a window over a self join excluded one name
twice, which was a parser error. Both are mended.

**Test:** `test_it_gives_duckdbs_answer` and `test_a_column_that_is_read_breaks_ties`, in `tests/sql/test_small_rows.py`.
