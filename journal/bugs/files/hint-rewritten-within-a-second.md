# An Iceberg hint that was rewritten within a second was never read again

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** The table stayed at the commit before, also after a refresh.

**Cause:** A log's state was its files' sizes and whole seconds.

**Fix:** It has their ETags, and on a disk the hint's text.

**Test:** `test_a_hint_that_is_rewritten_within_a_second_is_read_again`, in `tests/tables/test_logs.py`.
