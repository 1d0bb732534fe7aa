# A restored job overwrote a newer upload

**Found by:** Independent tests of the operator's tools and of access.

**How it showed:** A `CREATE OR REPLACE TABLE` that was running at the backup replaced a table that had been
uploaded since it began.

**Cause:** The job kept a revision of the old ledger, far above any in the new one, and tables' marks were not
backed up.

**Fix:** Jobs' intents, which any write to the name removes, are backed up. An earlier release's job has its
revision rebased, and every restored table's mark is loaded after it, so it can create a table but never
replace one.

**What that left open:** A backup of 0.2.0 has no mark of a table that was made and dropped while such a job ran, so the
job made it again. Its audit log does record the drop. A restore now marks each name that the log shows to have been dropped.
It does not compare times, which come from several clocks, so the job also fails if the drop came before it.

**Test:** `test_a_restored_job_overwrites_no_later_write`, in `tests/durability/test_restoring.py`.
