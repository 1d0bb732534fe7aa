# A cursor gave rows that had been rolled back

**Found by** an independent test of the clients.

**How it showed.** `FETCH` after `ROLLBACK TO` gave a row that the rollback had undone.

**Cause.** Only the end of a transaction closed portals.

**Fix.** Portals are numbered as they open, and a savepoint keeps the count.

**Test.** `test_a_rollback_closes_the_cursors_that_came_after_its_savepoint` in `tests/writes/test_isolation.py`.
