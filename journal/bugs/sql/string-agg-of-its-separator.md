# string_agg('x', 'x') failed in a task

**Found by:** An independent test of exact answers against DuckDB.

**How it showed:** The job failed.

**Cause:** The separator was taken for the value, as the two were written alike.

**Fix:** Arguments are told apart by their places.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`.
