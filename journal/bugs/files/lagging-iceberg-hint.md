# A lagging Iceberg hint was trusted

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** A deleted row was counted, as fresh.

**Cause:** A later metadata file may be a failed write, so it was ignored.

**Fix:** The table is stale while there is one. Only the catalog knows whether it was committed, so the folder
alone allows no more.

**Test:** `test_a_hint_that_may_lag_is_a_doubt`, in `tests/tables/test_logs.py`.
