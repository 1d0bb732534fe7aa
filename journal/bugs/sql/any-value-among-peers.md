# any_value among a window's peers turned on the table's size

**Found by:** An independent test of the fixes to plans.

**How it showed:** Where rows tied in the window's `ORDER BY`, a small table gave the first stored, and a large one the least.

**Cause:** Over small tables and groups, its ties were broken only in a `ROWS` frame.

**Fix:** In any other frame it is picked by a sort key, as in fragments.

**Cost:** One sort key for each row.

**Test:** `tests/e2e/test_routes.py`: `test_any_value_is_the_least_among_a_windows_first_peers`.
