# An uploaded duration loses its nanoseconds

**Found by** an independent check of the fixes to uploads.

**How it shows.** Durations of 1,001 and 1,002 ns are uploaded, and `count(DISTINCT x)` is 1.

**Cause.** A duration becomes an `INTERVAL`, which has microseconds, and DuckDB has no finer one.

**Why it is open.** A `BIGINT` would keep them, but a column's type would then turn on its values, and `ts + x` would fail.
A refusal would stop frames that upload today: pandas leaves nanoseconds after most divisions, such as `Timedelta("1s") / 3`.

**Test.** `test_durations_that_differ_by_nanoseconds_stay_apart`, in `tests/client/test_uploads.py`, is expected to fail.
