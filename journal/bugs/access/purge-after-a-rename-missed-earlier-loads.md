# A purge after a rename missed the loads before a swap

- **Found by:** an independent test of the changes to tables' identity.
- **Showed as:** a table was loaded by swaps, renamed and purged. The purge was clean beside a job, a made table and a COPY with the erased value. 0.6.0 got all three.
- **Cause:** a purge was about the ended tables that had had the purged name, and not those that had had the table's former names.
- **Fix:** `Identity` follows each former name to those that had it first, which [tenures](../../design/access/tenures.md) tell from those that took it later. The last record with each list of names is never forgotten, and origins keep the ids that their own transaction renames.
- **Test:** `tests/access/test_tenures.py`, `test_a_purge_reaches_the_loads_before_a_rename_and_none_after`.
