# A top N by a window was ready with none of the true rows

**Found by:** An independent test of early answers. Random orders and windows then found the form with a running total.

**How it showed:** `QUALIFY day = max(day) OVER ()` was ready with the day before. A filter on `rank()` missed a small winner.

**Cause:** A `QUALIFY` was judged as a `HAVING` is, where a small group decides only its own row.

**Fix:** `_doubtful_qualify` takes every window to let any group remove any row. The job waits until no group can be missing, and
every estimate that the window reads meets the error in every group. The one exception is a sum of totals, whose bounds already
allow for unseen groups, and only while those bounds put no shown row in doubt.

**Cost:** A top N by a window is ready early only over a few large groups that the summaries list. `ORDER BY` and `LIMIT` are sooner.

**Test:** `tests/estimate/test_rows.py`, "dearest site", "least spend" and "latest day".
