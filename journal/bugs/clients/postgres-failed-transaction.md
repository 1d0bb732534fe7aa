# Statements ran on after an error in their transaction

**Found by:** An independent test of Postgres clients.

**How it showed:** A script's `CREATE TABLE new` failed, and its `DROP TABLE old` ran. A portal whose fetch had failed
then ended as if whole. By reading, `READ ONLY` was ignored, and a portal that was executed twice made its write twice.

**Cause:** A transaction had no failed state, and a portal's dead generator looked like the end of its rows.

**Fix:** `gateway/postgres/transaction.py` follows Postgres's states. An error drops its portal. A write is still not
undone by `ROLLBACK`, as the manual says, and the client is now told.

**Test:** `tests/postgres/test_transactions.py` and `tests/postgres/test_portals.py`.
