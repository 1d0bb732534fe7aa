# count(p.*) counted the table's first column

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** After a `LEFT JOIN`, it left out the matches whose first column was null.

**Cause:** A read of the row's id stood for the first column.

**Fix:** It stands for whether any column has a value, which is what DuckDB counts over files, and what fragments
count.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`, and `--writer forms` of `tests.differential.joined`.
