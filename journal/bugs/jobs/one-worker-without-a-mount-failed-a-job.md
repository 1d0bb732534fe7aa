# A worker without a mount failed a job while the others restarted

**Found by:** A reading of every retry and wait in the code.

**How it showed:** Only in a test of `Blame`: one worker that could not read a shared file was the whole pool for a
moment, and the job failed.

**Cause:** "Every worker has failed at it" took no account of those that had just left.

**Fix:** As for a full disk, the job waits 30 s after a worker has left, unless three workers have failed at the file.

**Cost:** In a pool of one or two, a missing file may be reported 30 s later.

**Test:** `test_a_worker_that_lacks_a_mount_fails_no_job_while_the_others_restart`, in
`tests/planner/test_hindrances.py`.
