# Many groups were sorted wrongly by a time with a zone

**Found by:** A search for copies of [the code for sort keys](first-by-an-interval.md).

**How it showed:** In a test of the step that sorts groups in ranges, `TIMETZ` values went by their clock times and
not by their instants.

**Cause:** That step made its sort keys by itself.

**Fix:** It uses `in_byte_order`.

**Cost:** None.

**Test:** `test_groups_that_are_sorted_in_ranges_...` in `tests/sql/test_routes.py`.
