# The page stayed on an old estimate

**Found by:** An independent test of the page in Chromium.

**How it showed:** If the rows of the last snapshot could not be fetched, an earlier one was shown for good.

**Cause:** Only a newer snapshot caused another fetch.

**Fix:** A failed fetch is tried again whenever the cluster answers a poll.

**Test:** `test_rows_that_could_not_be_fetched_are_shown_later` in `tests/web/test_live.py`.
