# A cursor gave midnight for 24:00

**Found by** an independent sweep of each type's extremes through the DB-API.

**How it showed.** Two groups both had the key 00:00, and a time's nanoseconds were cut.

**Cause.** Arrow changes those values in silence as it makes Python's times.

**Fix.** They are refused by their column's name, as for pandas.

**Test.** `test_a_time_that_a_cursor_would_change_is_refused_by_name` in `tests/client/test_values.py`, and the sweep in `tests/client/test_library_values.py`.
