# Throttling of a Delta log failed an add

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** A 503 gave an error after 0.3 s, where a plain table waits.

**Cause:** None of deltalake's errors was taken for one that may pass.

**Fix:** Their words are matched, as they have no types for it.

**Test:** `test_a_delta_log_that_is_throttled_is_waited_for`, in `tests/tables/test_logs.py`.
