# A lone job never ended on a rolling CSV table

**Found by:** Ten minutes of `faults.steady` on a busy machine. One of 2,309 jobs was still moving after five minutes.

**Cause:** By a reading of the code. The workers held each new version's files only while some job had been submitted in
the last 30 s. A client that waited for a slow job sent no other. That job's own version was held, but with text files a
version has lost one before it is committed.

**Fix:** New versions are also held for 30 s after any job meets a loss.

**Test:** `test_new_versions_are_held_while_an_old_job_loses_files`, in `tests/tables/test_holding.py`.
