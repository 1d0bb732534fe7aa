# An idle statement over a view kept its text through a purge

**Found by:** An audit of storage, which tried the kin of `job-does-not-list-all-its-tables.md` on a real cluster.

**How it showed:** `CREATE TABLE IF NOT EXISTS k AS FROM v WHERE email = 'x'`, where `k` existed and the view `v` read `people`,
still had its job and its SQL after `people` was purged.

**Cause:** A statement that runs no query listed the names in its text, but not the tables beneath its views.

**Fix:** It lists those too, if its user may read them all. Otherwise the list would tell what a private view reads.

**Test:** `tests/access/test_guards.py::test_an_idle_statement_is_purged_with_the_table_beneath_its_view`.
