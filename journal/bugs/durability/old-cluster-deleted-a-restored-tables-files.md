# The old cluster deleted a restored table's files

**Found by:** An independent test of what 0.6.0 admits. A cluster was moved by a backup and a restore. The old one dropped its own table, and a day
later the new one's jobs failed. On new workers, a purge's report also told the operator to delete the folder that had the table's only files.

**Cause:** A restored table went on reading the old cluster's folder.

**Fix:** A restore copies each table's files to a new folder, and writes metadata that lists only those.

**Test:** `test_a_backup_outlives_the_volume_and_a_restore_may_be_cut_short`, and `tests/writes/test_guards.py` for a cluster that still runs.
