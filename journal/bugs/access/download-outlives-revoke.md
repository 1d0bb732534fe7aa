# An open download went on after a revoke

**Found by:** An independent test of grants.

**How it showed:** All of 118 MB came 6 s after the revoke.

**Cause:** Pages were fetched ahead, and nothing was checked as they were written.

**Fix:** Access is asked for again, four times a second, while rows are written.

**Test:** `test_a_download_is_reset_by_a_revoke_or_a_crash_and_by_nothing_else` in `tests/client/test_wholeness.py`.
