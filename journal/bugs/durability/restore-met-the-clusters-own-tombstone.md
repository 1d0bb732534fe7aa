# A restore into an emptied cluster closed a shared table's jobs

**Found by** an independent test of restores.

**How it showed.** A table was backed up while shared, made private, dropped and restored. No analyst could read a job
on it, not even a new one of their own.

**Cause.** The guard that the drop had left behind matched the restored table's. Only a second attempt at a restore
removed such records.

**Fix.** The first removes them too, once it knows that the cluster has no table or job.

**Test.** `test_a_table_that_was_made_private_since_the_backup_is_restored_as_shared` in
`tests/durability/test_restored.py`.
