# An upload cut zoned times and fractional offsets

**Found by** an independent check of the fixes to uploads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Zoned times in a column of objects lost their nanoseconds | Arrow gives objects microseconds, and only times with no zone were handled | They go as nanoseconds, at any depth |
| `DateOffset(days=1.5)` was one day, and `hours=1.5` one hour | Arrow truncates each part | Fractions go into the interval's time |
| Nanoseconds beside 9999-12-31 were refused in pandas's words, which named no column | No type holds both | Still refused, with the column, both values and the remedy. 0.2.0 dropped the nanoseconds |

**Test.** In `tests/client/test_uploads.py`: `test_zoned_objects_keep_their_nanoseconds`, the one after it, and
`test_an_upload_keeps_values_that_arrow_would_change`.
