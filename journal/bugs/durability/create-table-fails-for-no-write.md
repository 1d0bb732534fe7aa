# A running CREATE TABLE AS failed though nobody wrote its table

**Found by** independent tests of statements under faults, and of access.

**How it showed.** It failed at its end after about 4,100 writes to other tables, or after anyone's `CREATE VIEW IF NOT
EXISTS` or `DROP TABLE IF EXISTS` that changed nothing.

**Cause.** It was fenced by its table's mark and the floor. Marks are rewritten by calls that change nothing, and
expire.

**Fix.** The job is recorded with an intent, `catalog/intents/TABLE/USER/JOB`. A write to the name deletes all its
intents, and a drop of nothing only the caller's own. The table is stored only if the intent stands. That needs no
revision, so it also holds through a restore.

**Cost.** A new kind of key in the ledger.

**Test.** `test_writes_to_other_tables_do_not_fail_it` in `tests/durability/test_making.py`, and
`test_only_a_write_or_its_own_users_drop_fails_a_running_create_table` in `tests/stages/test_effects.py`.
