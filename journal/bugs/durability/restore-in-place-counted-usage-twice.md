# A restore in place counted each job twice

**Found by:** An independent test of the operator's tools. The operator deleted the jobs, as a restore demands, and restored them.

**Cause:** The tombstones that carry deleted jobs' costs were kept beside the backup's jobs.

**Fix:** They are the backup's alone, as the hours of usage are.

**Test:** `test_a_restore_in_place_undoes_a_later_purge_and_counts_each_job_once`.
