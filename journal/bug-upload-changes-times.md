# An upload changed a frame's times

**Found by:** An independent test of the clients.

**How it showed:** After a date, datetimes lost their time of day. A `Period` became 672, a timedelta had no days, and a
named index of 1, 2, 3 was left out.

**Cause:** Arrow types a column by its first value, and keeps the rest in metadata that SQL does not see.

**Fix:** `client/uploading.py` converts these first, and refuses a mix of zones.

**Test:** The last two tests of `tests/client/test_values.py`.
