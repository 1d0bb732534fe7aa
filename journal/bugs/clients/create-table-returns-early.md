# CREATE TABLE AS returned before its table was made

**Found by:** An independent test of the clients.

**How it showed:** After `db.query`, or on an approximate cursor, the next query read the old table.

**Cause:** The client waited only for a ready snapshot.

**Fix:** It waits for the exact one of any statement.

**Test:** `test_a_made_table_is_there_when_its_query_returns` in `tests/client/test_wholeness.py`.
