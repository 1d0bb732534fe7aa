# An upload still changed some times

**Found by:** An independent test of the clients.

**How it showed:** `NaT` among dates became 0001-01-01, a tuple of a date and a time lost the time, and a nested or categorical
duration had no days.

**Cause:** The client looked only into lists and dicts, left `NaT` in place, and converted only plain columns of durations.

**Fix:** It looks into tuples, sets and arrays of objects too, makes `NaT` null, and converts durations at any depth.

**Test:** `test_nested_and_missing_times_are_kept`, in `tests/client/test_uploads.py`.
