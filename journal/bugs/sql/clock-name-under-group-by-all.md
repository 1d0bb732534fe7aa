# Under GROUP BY ALL, a name of the clock in HAVING was the alias

**Found by:** An independent test of the latest fixes.

**How it showed:** With `"current_date"` both an alias and a column, DuckDB compared today, and we compared the alias.
A table of over 200 such queries then showed the reverse: a key that `GROUP BY` named by position, by another alias or
through a star was taken for the clock.

**Cause:** `clock._is_late_own` looked only at the keys as they were written, and took `GROUP BY ALL` for no grouping.

**Fix:** A column that the groups show as it is must be a key, so the select list decides too. `REPLACE` counts as an alias.

**Test:** `test_a_name_of_the_clock_in_having`, in `tests/sql/test_nested.py`.
