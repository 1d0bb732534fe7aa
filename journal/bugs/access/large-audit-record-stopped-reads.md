# A large audit record stopped its job's reads

**Found by** an independent test of the operator's tools.

**How it showed.** `SELECT *` of 2,200 long survey headings ended exact, but its rows could never be read. Other users' reads
queued behind it. Separately, `foresum audit --until` refused the times that `--json` prints.

**Cause.** A record of over 512 KB boarded no commit, even an empty one, and held up those behind it. Nothing bounded its list
of columns. The command's formats had no fraction of a second.

**Fix.** A record that is alone always boards. Past 100,000 characters the columns are recorded as `table.*`. The command takes
fractions.

**Tests.** `test_a_job_of_very_many_columns_is_recorded_as_reading_any`, the end of
`test_a_rider_takes_no_commit_of_its_own_and_outlasts_a_refused_one`, and `test_the_command_pages_by_the_times_that_it_prints`,
in `tests/access/test_audit.py`.
