# (... LIMIT 5) ORDER BY y over a view was a syntax error

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** Only if the query named a view.

**Cause:** DuckDB prints two sets of modifiers with no brackets between them.

**Fix:** `unparse` prints the inner query by itself.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`: `test_a_query_of_a_view_keeps_the_brackets_...`.
