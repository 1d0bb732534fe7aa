# SUMMARIZE of a window or of many groups failed at size

**Found by:** A test that followed [the fix for joins](summarize-failed-at-size.md).

**How it showed:** The job failed, as over 2 GB had to go to one worker.

**Cause:** Quartiles were found by bands only over scans, joins and unions.

**Fix:** Bands may read a window or an aggregation again too. Its ties are broken by then, so each reading has the same rows.

**Cost:** The second plan runs that window three more times for each column.

**Test:** `test_and_those_of_a_window_or_of_groups`, in `tests/e2e/test_ending.py`.
