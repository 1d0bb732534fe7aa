# A returning worker had jobs deleted that its files had no part in

**Found by** an independent test of the operator's tools.

**How it showed.** A purge ended with a holder absent. When that returned with its files unchanged, every job on the
name was deleted, if the cluster had been restored meanwhile, or the name now belonged to another table.

**Cause.** Any lineage but the one that the purge began was purged again, and a restore renamed the table's but not the
purge's note of it.

**Fix.** A restore renames both. If that lineage has ended, the second purge touches no table, and takes only the jobs
that pin the lineage, whose versions summarise files that were never looked at.

**Tests.** `test_its_return_purges_no_later_table_of_that_name` in `tests/purge/test_returning.py`, and
`test_a_restored_purge_still_knows_its_table` in `tests/durability/test_restored.py`.
