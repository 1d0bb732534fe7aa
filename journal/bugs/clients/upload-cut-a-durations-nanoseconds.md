# An upload cut a duration's nanoseconds

Found by an independent test of the clients.

**How it showed.** A list of `Timedelta`s lost them in silence. A `timedelta64` column was refused.

**Cause.** Arrow converts objects to microseconds, and only datetimes were checked before that.

**Fix.** Durations are checked there too.

**Test.** `tests/client/test_uploads.py`.
