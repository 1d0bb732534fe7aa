# A lake that gained a second format's log stayed fresh

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** After a migration in place it gave its old rows for good.

**Cause:** Other logs were sought only at the first reading. A log that could not be listed was taken for
none.

**Fix:** They are sought at each look, which costs four more listings in S3. An unreadable log is an error, as
is a link to a lake's file.

**Test:** `test_a_lake_that_gains_a_second_log_is_refused`, in `tests/tables/test_logs.py`.
