# A table that was made across an upgrade had no origins

**Found by:** An independent test of the operator's tools. Its statement began under 0.3.0, and a purge of its source was clean.

**Cause:** A renewed job kept its empty origins, which were taken for a complete record.

**Fix:** They are worked out from its tables as it is renewed.

**Test:** `tests/upgrade/test_running_jobs.py`.
