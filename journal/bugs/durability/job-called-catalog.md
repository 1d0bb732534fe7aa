# A job called `catalog` kept purged blobs

**Found by:** A second independent test of the operator's tools.

**How it showed:** While it ran no table's blob was swept, and purges reported clean.

**Cause:** The sweep spares a running job's blobs by their owner, and `catalog` is the owner of tables' blobs.

**Fix:** The blobs of a job with such an id have another owner.

**Test:** `test_a_job_named_as_the_tables_owner_keeps_its_own_blobs_only`, in
`tests/durability/test_charging.py`.
