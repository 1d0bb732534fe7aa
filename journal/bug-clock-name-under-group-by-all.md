# Under GROUP BY ALL, a name of the clock in HAVING is the alias

**Found by:** An independent test of the latest fixes.

**How it showed:** With `"current_date"` both an alias and a column, DuckDB compares today, and we compare the alias.

**Cause:** `clock._is_late_own` takes `GROUP BY ALL` for no keys.

**Fix:** None has been tried.

**Test:** `test_a_name_of_the_clock_in_having_under_group_by_all`, which is expected to fail.
