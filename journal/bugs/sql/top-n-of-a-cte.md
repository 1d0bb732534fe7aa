# (SELECT max(x, 3) FROM c) gave one value

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** Selected from the same CTE, it gave a number and not a list.

**Cause:** The rewrite into a window kept only the call's first argument.

**Fix:** It applies only to a call of one argument.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`, and `--writer forms` of `tests.differential.joined`.
