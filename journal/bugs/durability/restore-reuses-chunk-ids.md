# After a restore into an emptied cluster, a query counted the wrong files

**Found by:** A second independent test of the operator's tools.

**How it showed:** A repeated query counted one file twice and another not at all, exact and not stale.

**Cause:** The table kept its lineage but went back to an earlier version, so chunk ids were dealt again, to
other files. The coordinator still held an earlier job's runs, by lineage and chunk id.

**Fix:** A restore gives every lineage a new id, in tables, jobs and purges alike. So nothing that a node
remembers by lineage applies.

**Test:** `test_nothing_from_before_a_restore_into_the_same_cluster_is_believed`, in
`tests/durability/test_restored.py`.
