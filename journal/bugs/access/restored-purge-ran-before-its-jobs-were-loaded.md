# A restored purge ended before its jobs were loaded

**Found by:** A lead from an independent test of the operator's tools, then shown on real processes.

**How it showed:** A backup had a purge that was waiting for an absent holder, and jobs that had read the table since. The holder was
back by the restore. If the restore was slow, or was interrupted and run again, the purge ended with nobody absent, and the jobs
that it should have taken still gave the erased value.

**Cause:** A purge's record is loaded before the jobs' progress, and the cleaner acted on it at once. Also, each attempt at a
restore gives new lineages, but a second one kept the first one's record of the purge, as if it were the cluster's own.

**Fix:** The cleaner does nothing while the cluster is closed. Where the cluster has a record of the same purge, it takes from the
backup's the holders that are yet to be listed, their chunks and the lineage.

**Test:** `tests/purge/test_restored.py`.
