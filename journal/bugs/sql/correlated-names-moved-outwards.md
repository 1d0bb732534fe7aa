# Names in a correlated subquery came to mean outer columns

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** An alias in its own WHERE, or an inner column in a subquery of its select list, gave the outer
table's column of that name.

**Cause:** The rewrite dropped aliases, and did not look into subqueries for the inner columns that it had to keep.

**Fix:** Aliases stay, and a subquery of the inner rows goes beneath whole. After either rewrite, any name that is
left and could be an inner one refuses the query. A subquery over a large table beside the aggregate now gets its
stage, where it was refused.

**Test:** `tests/sql/test_nested.py`, with "an alias in a correlated EXISTS" and "a subquery of the inner rows in a
correlated IN".
