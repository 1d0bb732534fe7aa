# An upload stored labels for values, and numbers as times

**Found by** an independent test of the clients.

**How it showed.** `db.upload("u", frame.to_dict())` stored 0, 1, … in every column. A zero among dates became 1970. Objects
lost their nanoseconds, NumPy's text was cut at a zero byte, and `3 * DateOffset(months=1)` was one month.

**Cause.** These were left to Arrow, which iterates a dict's keys and makes each value fit the first.

**Fix.** A dict is read as a Series is. Numbers among times are refused, as nothing says what they count, and so are offsets
that are no length of time. The rest are converted before Arrow sees them.

**Tests.** `test_an_upload_keeps_values_that_arrow_would_change` and `test_an_upload_that_would_change_is_refused` in
`tests/client/test_uploads.py`.
