# Dropping or replacing a private table opened its earlier jobs

**Found by** independent tests of access, and of statements under faults.

**How it showed.** A job ran on a shared table, and was closed when that was made private. After a drop, everyone could
read its rows again.

**Cause.** The closing was read from the table's entry. With no entry, the job's own shared guard held.

**Fix.** The write that takes such a guard away leaves it under `catalog/closed/`, which access consults and backups
hold. A table that an earlier release dropped left no evidence, so its jobs stay open until its name is purged.

**Cost.** About 100 bytes of the ledger, for good, for each table that was shared, made private, and then dropped or
replaced.

**Test.** `test_a_job_that_was_closed_stays_closed` in `tests/access/test_guards.py`.
`tests/access/test_random_rights.py` plays random writes against a model.
