# A stranger's idle `DROP` failed a `CREATE TABLE AS` that 0.2.0 had begun

**Found by** a reading of the statements' code.

**How it showed.** After an upgrade, anyone's `DROP TABLE IF EXISTS` of a name that did not exist yet failed the job that
was making it.

**Cause.** Such a job has a revision in place of an intent, and a mark does not tell an idle drop from a write.

**Fix.** It is given its intent as a coordinator starts or a restore ends, unless its name has been written by then.

**Test.** `test_only_its_own_users_idle_drop_fails_an_earlier_releases_job` in `tests/durability/test_making.py`.
