# Words after BEGIN or END were passed over

**Found by** an independent test of the clients.

**How it showed.** `BEGIN DROP TABLE x`, with no semicolon, answered `BEGIN`, and `END IF` committed.

**Cause.** Only the first word was read.

**Fix.** These commands must match Postgres's grammar. It has no cost.

**Tests.** The last in `tests/postgres/test_transactions.py`.
