# A closed cluster raised no alert

**Found by:** An independent test of the operator's tools.

**How it showed:** After an interrupted restore every client was refused, while `foresum_healthy` was 1.

**Cause:** `/health` stays good on purpose, so that nothing restarts a coordinator under a restore. No other metric told.

**Fix:** The gauge `foresum_closed`, and the alert `ForesumClosed` after five minutes.

**Test:** `test_a_cluster_that_a_restore_has_left_closed_says_so`, in `tests/deploy/test_monitoring.py`.
