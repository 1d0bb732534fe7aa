# A job was stale only because nobody could look at its submit

**Found by:** Independent tests that paused the only worker, and that moved a coordinator.

**How it showed:** A `CREATE TABLE AS` did all its work and then failed as stale. So did queries sent to a coordinator
that had no workers yet.

**Cause:** Staleness was settled for good at the submit, which waits 5 s at most.

**Fix:** Before its first snapshot, a stale job waits for a look and pins its tables again. It stays stale only for a
known difference, or for a worker's own disk that is absent.

**Cost:** Without `allow_stale`, a job that needs no file waits through an outage, until its deadline, where it was
stale at once. Work before the first snapshot is done twice.

**Test:** `test_jobs_wait_for_a_look_that_could_not_be_had_at_their_submit`, in `tests/tables/test_rolling.py`.
