# A negative `kept_files_hours` deleted files at once

**Found by:** An independent test of the operator's tools. It was a lead, from reading.

**Cause:** No age is less than a negative number, or than NaN.

**Fix:** The configuration refuses those, and for `kept_seconds` and `usage_days` too.

**Test:** `test_files_cannot_be_kept_for_less_than_no_time`.
