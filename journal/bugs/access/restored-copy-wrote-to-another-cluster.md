# A restored COPY wrote into another cluster's staging folder

**Found by:** a reading of the code of restores.

**How it showed:** A COPY that a backup had caught ran on in the restored cluster, and was refused only at its commit.

**Cause:** Only the commit checked that the staging folder was the job's own.

**Fix:** The job fails as it is resumed, before any task.

**Test:** `tests/purge/test_traces.py`.
