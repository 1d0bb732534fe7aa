# Steady deletion starved a long job

**Found by:** An independent rerun of earlier releases' scripts.

**How it showed:** With a file deleted twice a second, a job of 30 s started again for ever.

**Cause:** The oldest file of each version went before it had been read.

**Fix:** After two moves, a job scans its oldest files before it reads samples. That alone was tried, and was not
enough. So an executor also holds open the next 256 files of its task, and reads a copy of one that has since been
deleted.

**Cost:** Such a job's first estimate comes later. A deleted file keeps its room until 10 s after the job last needed
it. The workers now hold the files, for joins and S3 too: see rolling-text-files-starved-jobs.md. `JobSpec` has a new field.

**Test:** `test_a_job_ends_though_each_file_goes_before_it_has_been_read`, in `tests/tables/test_rolling.py`.
