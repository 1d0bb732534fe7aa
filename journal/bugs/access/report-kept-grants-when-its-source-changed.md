# A report kept its grants if a made table beneath it changed while it ran

**Found by** a reading of the code, and an independent test of access.

**How it showed.** `report` was rebuilt from a `staging` that now held salaries. `staging` was dropped or replaced
before the job ended, and the report's old grantees read the salaries.

**Cause.** What had gone into `staging` was read from its entry as the report was stored.

**Fix.** A job that makes a table pins that with the rows that it reads, in `Job.made_from`.

**Test.** `test_what_went_into_a_table_between_is_as_the_job_read_it` in `tests/access/test_made_tables.py`.
