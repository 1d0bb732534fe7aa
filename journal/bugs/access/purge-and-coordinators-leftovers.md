# A purge missed hashes in receipts, or never ended

**Found by:** an independent test of the operator's tools.

**How it showed:** Receipts of refreshes kept a common id's hash. A moved coordinator's old host, restarted each second,
kept a purge from ending. A copy of the database that etcd was receiving when it was killed was suspected of outliving
purges, but three runs did not show that.

**Cause:** The blanking did not know those two fields. The old host wrote its successor's barrier at each start.

**Fix:** The fields are blanked, and a scrub also removes any unfinished copy. A folder that has been told of its move
says so at once from then on, and writes nothing.

**Cost:** None.

**Test:** `tests/purge/test_after_restores.py`, `test_starting.py` (with planted copies) and
`tests/ledger/test_identity.py`.
