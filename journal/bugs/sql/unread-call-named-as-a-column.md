# An unread call that was named as a column broke ties

**Found by:** The nested differential test, at seed 801011.

**How it showed:** In `SELECT b FROM (SELECT list(k) AS price, list(geo) FILTER (price > 0) AS b ...)`, the list `b` went by the unread
list's values. DuckDB leaves that order open, but the manual does not.

**Cause:** `sql/unread.py` took the column `price` in the second call for the first one's alias.

**Fix:** Aggregates do not nest, so a name within one is never the alias of another.

**Test:** "an unread list that has the name of a column which its partner reads", in `tests/sql/nested.sql`.
