# `DELETE ... WHERE COLUMNS(*) IS NULL` took every row with a null

**Found by** an independent test of an analyst's week.

**How it showed.** A `SELECT` with the condition gave one row of four, and the `DELETE` removed three.

**Cause.** The rows to keep were `WHERE (condition) IS NOT TRUE`. DuckDB repeats the whole of that for each column.

**Fix.** `keeping.kept_rows` expands a star into terms before it negates them.

**Test.** `test_guards_and_stars_hold_as_in_a_select` in `tests/writes/test_conditions.py`.
