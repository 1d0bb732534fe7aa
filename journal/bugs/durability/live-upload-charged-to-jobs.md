# Retention charged a live upload to the jobs

**Found by:** A second independent test of the operator's tools.

**How it showed:** With `kept_mb = 5` and a 10 MB upload, one job that read it had every job deleted, which
freed nothing.

**Cause:** Every blob that a job named was counted, also those that a table still had.

**Fix:** Those are charged to no job.

**Test:** `test_jobs_are_not_charged_for_what_a_table_still_has`, in `tests/durability/test_charging.py`.
