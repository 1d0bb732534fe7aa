# A join by ranges failed on rows that it excludes

**Found by:** An independent test of the fixes to plans.

**How it showed:** `ON a.id < b.id AND a.u > b.u AND a.x <> b.x AND 10 // (a.x - b.x) > 1` divided by zero.

**Cause:** The fix for lost matches put the further tests in one `coalesce`, where all are worked out for every pair.

**Fix:** A `CASE` tries them in turn, with those that may fail last.

**Cost:** None.

**Test:** `tests/e2e/test_routes.py`: `test_one_test_of_a_join_by_ranges_guards_another`.
