# A job that had moved told why its table was stale

**Found by:** An independent test of access rules.

**How it showed:** Another user's job on a stale table was closed to Bob, who has hidden columns. It moved to a fresh version
and so opened. Its earlier snapshots still had the reason, with a path and quoted values.

**Cause:** A move clears `Job.stale`, which alone kept the job closed, and manifests were handed out as stored.

**Fix:** `Withholding` takes the reason out of each manifest, for every table that the caller does not have in full. That also
covers the jobs that are already stored.

**Test:** `test_a_move_does_not_tell_one_with_hidden_columns_why_it_was_stale` in `tests/tables/test_moving.py`.
