# DROP and CREATE in one transaction opened the dropped table's jobs

**Found by** an independent test of access.

**How it showed.** A grant of the new table let its holder download the old one's rows.

**Cause.** The gateway turned the pair into `CREATE OR REPLACE`, which keeps the guard's id.

**Fix.** The coordinator is told of the drop. It gives the new table a new guard, and audits both statements. So the
pair is no longer refused for a table with grants.

**Cost.** None.

**Tests.** `test_a_table_that_is_dropped_and_made_again_keeps_no_grant` in `tests/postgres/test_transactions.py`.
