# A backup lost the tables that were stored as files

**Found by:** An independent test of what 0.6.0 admits. After a day's deletes, a purge, or the loss of the `outputs` volume, the backup and the
restore both exited with 0, and every job of the table failed.

**Cause:** A backup took only the ledger's records and blobs. A written table's entry names its files, and the sweep knew nothing of backups.

**Fix:** A backup copies the files, and fails if it cannot: see [the design](../../design/durability/files-in-backups.md).

**Test:** `tests/writes/test_backups.py`.
