# A semi or anti join by ranges lost most of its matches

**Found by:** A lead of an independent test, compared with a count over all pairs.

**How it showed:** 5 rows for 40, and the number turned on how the rows were divided.

**Cause:** DuckDB 2.0.1 gives that for two inequalities, a third comparison and any other test.

**Fix:** The printer gives it two inequalities, and all the rest as one test.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`: `test_a_join_by_ranges_...`.
