# After an upgrade, `verify` said that files had gone

**Found by:** An independent test of upgrades.

**How it showed:** `verify` refused a snapshot from before an upgrade with "its files have gone", though none had.

**Cause:** An upgrade or a purge also moves a running job to a new version. The job records that it moved, but not why.

**Fix:** The refusal says that the job has left that version, and names the three causes, as the warning of a move does. The snapshot
still cannot be recomputed, as the job no longer holds its version.

**Test:** `tests/tables/test_moving.py` checks the words.
