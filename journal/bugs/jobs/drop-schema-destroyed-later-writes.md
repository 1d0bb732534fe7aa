# DROP SCHEMA destroyed tables that were written after it

**Found by** an independent test of writes.

**How it showed.** A transaction dropped a schema with CASCADE. Another client then made a table there, and the commit took
it too.

**Cause.** A schema statement had no name to be dated by, and the cascade was worked out at the commit.

**Fix.** A schema has a mark, and its date fences each table of the cascade.

**Test.** The last two tests of `tests/writes/test_racing.py`.
