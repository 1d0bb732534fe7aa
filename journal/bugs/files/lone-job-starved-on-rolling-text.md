# A lone job never ended on a rolling CSV table

**Found by:** Ten minutes of `faults.steady` on a busy machine. One of 2,309 jobs was still moving after five minutes.

**Cause:** By a reading of the code. The workers held each new version's files only while some job had been submitted in
the last 30 s. A client that waited for a slow job sent no other. That job's own version was held, but with text files a
version has lost one before it is committed.

**Fix:** New versions are also held for 30 s after any job meets a loss.

**Test:** `test_new_versions_are_held_while_an_old_job_loses_files`, in `tests/tables/test_holding.py`.

**That was not the whole cause.** In a second run, with a load of about 100 on 32 cores, CSV files on a worker's own disk
again had a job running after 180 s. A review repeated that with five sources on one core beside two busy loops, and logged
which files were held at each read. One worker inspects all those files, so a version took 20 s, and a file lived for 24.

- A file was held only once its version had been committed, and by then it had gone. Files that are being taken are now
  held from their listing on. That leaves out objects, whose ETags are not yet known.
- A loss was forgotten after 30 s, while its job still waited for the next version, so holding began late or never. It is
  now remembered for as long as the job waits.
- Only the newest version was held, and not the one whose rows a join was reading. Both now are.
- A join's rows were read at their paths, so a held file that went during the read failed it. They are now read from what is held.

Under that load, the earlier code gave 13 answers in 240 s, and one job had not ended after 180 s. The new code gave 59 and 52
in two runs of 200 s, and the longest took 46 s.

In those runs, most of that source's answers were marked stale: see file-went-before-its-inspection.md.

**Tests:** the three that follow that one in `tests/tables/test_holding.py`.
