# An ASOF RIGHT JOIN dropped a hot key's unmatched rows

**Found by:** An independent test that tried other engines' known faults.

**How it showed:** 2,002,499 rows for 4,055,263.

**Cause:** The manual's refusal was skipped if the query read only the right side's key and time. Thinning then kept
only the rows that had a match.

**Fix:** The kind is refused first, and thinning declines a join that keeps its right side.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`: `test_an_asof_join_that_keeps_its_right_side_...`.
