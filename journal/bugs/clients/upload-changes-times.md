# An upload changed a frame's times

**Found by:** An independent test of the clients.

**How it showed:** After a date, datetimes lost their time of day. A `Period` became 672, a timedelta had no days, and a
named index of 1, 2, 3 was left out.

**Cause:** Arrow types a column by its first value, and keeps the rest in metadata that SQL does not see.

**Fix:** `client/uploading.py` converts these first, and refuses a mix of zones.

**Test:** The tests of uploads in `tests/client/test_values.py`.

An independent test of this fix found the same in categories, an unnamed index, a dict of series, and nested values.
Those are mended too: see `test_an_upload_keeps_times_wherever_they_are`.
