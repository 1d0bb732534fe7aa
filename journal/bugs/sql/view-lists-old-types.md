# A view was listed with the types that it had when it was made

**Found by:** An independent test of the clients.

**How it showed:** `pandas.read_sql` cut 10.75 to 10 after a column beneath the view had widened.

**Cause:** The catalog kept the types, and pandas casts to them.

**Fix:** A view is compiled again whenever the columns beneath it have changed. A coordinator's first listing compiles
each view once.

**Test:** `test_a_views_columns_are_listed_as_they_now_are` in `tests/stages/test_catalog.py`.

An independent test of this fix found that it waited for workers, so one view hung every listing while none was there.
A listing now checks no file, and waits 2 s at most for a lookup that has yet to be read. The test is
`test_views_are_listed_while_no_worker_answers`.
