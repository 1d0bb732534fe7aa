# A purge after a rename missed a kept backup

- **Found by:** an independent test of purges after renames.
- **Showed as:** a swap kept `people_backup`, and `people` was then renamed to `customers`. Its purge was clean beside the backup and a table made from that. 0.6.0 named both.
- **Cause:** a rename stamped the table's old name as known by its id alone, and a purge has the ids only of the earlier tables that have ended.
- **Fix:** that stamp is gone. A renamed table is stamped with its real [tenure](../../design/access/tenures.md), like any other. So a live table that used the same staging name first is named too, as nothing tells it from a backup.
- **Test:** `tests/access/test_tenures.py`, `test_a_purge_after_a_rename_names_the_kept_backup`.
