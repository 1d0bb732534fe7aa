# The build after a purge stored an erased value again

**Found by:** An independent test of the operator's tools.

**How it showed:** After a job with `sum(price) FILTER (WHERE email <> 'ann@…')` and a purge that reported clean, the address was in
the table's new synopsis, as a rollup's measure. So it was on every coordinator, and in every later backup.

**Cause:** The purge's commit starts a build at once. That chose rollups by the table's traffic, which goes only with the old jobs, a moment later.

**Fix:** A table has no traffic until its purge has deleted those jobs. Both facts come from the same copy of the ledger, so one cannot lag the other.

**Test:** `tests/purge/test_purge.py::test_the_next_build_learns_nothing_from_the_jobs_that_are_to_go`.
