# A column named _place stopped every build

**Found by:** An independent test of shards.

**How it showed:** `wait()` raised, and the log blamed sound workers.

**Cause:** Staged samples had a column of their own by that name.

**Fix:** Its name now holds a NUL.

**Cost:** None.

**Test:** `tests/e2e/test_routes.py`: `test_a_table_is_sampled_whatever_...`.
