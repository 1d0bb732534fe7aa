# The alias of a constant key was never null under ROLLUP

**Found by:** The differential test of nested queries, at seeds 710011 and 710018.

**How it showed:** `SELECT 1 AS m ... GROUP BY ROLLUP (1) HAVING m IS NOT NULL` kept the total's row. `ORDER BY m IS NULL`
did not sort, and `grouping(m)` was refused.

**Cause:** The key was the constant with a column's type, and the alias was the bare constant, so they did not match.

**Fix:** An alias that grouping sets name as a key stands for that key.

**Test:** "a constant that grouping sets null, by its alias", in `tests/sql/nested.sql`.
