# A lone job never ended on a rolling CSV table

**Found by:** Ten minutes of `faults.steady` on a busy machine. One of 2,309 jobs was still moving after five minutes.

**Cause:** By a reading of the code. The workers held each new version's files only while some job had been submitted in
the last 30 s. A client that waited for a slow job sent no other. That job's own version was held, but with text files a
version has lost one before it is committed.

**Fix:** New versions are also held for 30 s after any job meets a loss.

**Test:** `test_new_versions_are_held_while_an_old_job_loses_files`, in `tests/tables/test_holding.py`.

**Left open:** That was not the whole cause. In a second run of ten minutes, with a load of about 100 on 32 cores, the same
source, CSV files on a worker's own disk, had one job still running after 180 s. A join to it was then refused for 320 s,
as "its files go as they are read". The other twelve sources passed both runs. The cause is not known, and only
`python -m faults.steady` has shown it.
