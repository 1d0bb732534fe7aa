# Purges missed copies of the ledger and hashes in receipts, or never ended

**Found by:** an independent test of the operator's tools.

**How it showed:** A coordinator that was killed while it received etcd's database kept that copy through every purge.
Receipts of refreshes kept a common id's hash. A moved coordinator's old host, restarted each second, kept a purge from
ending.

**Cause:** The scrub did not know etcd's unfinished files, nor the blanking those two fields. The old host wrote its
successor's barrier at each start.

**Fix:** Both are now removed. A folder that has been told of its move says so at once from then on, and writes nothing.

**Cost:** None.

**Test:** `tests/purge/test_starting.py`, `test_after_restores.py` and `tests/ledger/test_identity.py`.
