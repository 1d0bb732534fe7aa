# A watcher ended on an estimate after a restore

**Found by:** An independent test of the operator's tools. A restored job became exact at a version below the one that its client had seen.

**Cause:** The client took that for having seen them all.

**Fix:** It raises an error. If the job ends at just the version that the client has, it still cannot tell.

**Test:** `test_a_client_that_has_seen_more_versions_than_a_restored_job_has_is_told`.
