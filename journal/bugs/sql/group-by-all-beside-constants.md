# GROUP BY ALL took the wrong constants for keys

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** Over no rows, `SELECT *, count(*) FROM (SELECT 'web' AS source ...) GROUP BY ALL` gave a row, and
`SELECT 5 AS z, z + 1, count(*) ... GROUP BY ALL` gave none.

**Cause:** DuckDB groups by each item that names a column. Our test for that left out stars, and took an alias for a column.

**Fix:** The select list is resolved once more, against columns that stand only for themselves.

**Test:** `tests/sql/test_nested.py`, with "GROUP BY ALL of a star of constants" and "of a constant's alias".
