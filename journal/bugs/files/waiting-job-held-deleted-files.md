# A job that waited for a worker kept deleted files open

**Found by:** A reading of every retry and wait in the code.

**How it showed:** Only in a test of `Moves`. A job that has lost files twice has its versions held until it ends, and
one that waits for a lost worker may not end for days.

**Cause:** Only the job's end released them.

**Fix:** Nothing is held for a job that waits for a worker. If it then loses a file it moves, and its files are held
again.

**Test:** `test_nothing_is_held_for_a_job_that_waits_for_a_worker`, in `tests/tables/test_holding_for_jobs.py`.
