# Dropping or replacing a private table opened its earlier jobs

**Found by** independent tests of access, and of statements under faults.

**How it showed.** A job ran on a shared table, and was closed when that was made private. After a drop, everyone could
read its rows again.

**Cause.** The closing was read from the table's entry. With no entry, the job's own shared guard held.

**Fix.** The write that takes such a guard away leaves it under `catalog/closed/`, which access consults and backups
hold. A table that an earlier release dropped left no evidence, so each of its jobs is left to its own user and
operators. To tell those tables apart, a guard says whether it `is_traced`, and one that is not is kept at its drop even
if it is shared.

**Cost.** About 100 bytes of the ledger, for good, for each table that was shared, made private, and then dropped or
replaced, and for each of an earlier release's. Others can no longer read the jobs of a table that such a release dropped
while it was shared.

**Test.** `test_a_job_that_was_closed_stays_closed` and the last of `tests/access/test_guards.py`.
`tests/access/test_random_rights.py` plays random writes and an upgrade against a model.
