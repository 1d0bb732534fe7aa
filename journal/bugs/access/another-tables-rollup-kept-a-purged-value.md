# Another table's rollup kept a value from a purged job's SQL

**Found by:** An independent test of the operator's tools.

**How it showed:** Jobs such as `SELECT sum(p) FILTER (ref <> 'ann@…') FROM events JOIN people` taught `events` a rollup with that
measure. A purge of `people` deleted the jobs and reported clean. The value stayed on the coordinators, and in every new backup.

**Cause:** A purge blanked only its own table's synopsis. Jobs on `events` alone, which stay, also pinned the one with the value.

**Fix:** Before its sweep, a coordinator takes from every table the rollups with SQL that no kept job asks for. That needs no record of
who taught them, so it covers expired jobs, jobs through a view, and what earlier releases stored. Ended jobs are pinned to a copy of their synopsis
without those measures, and running ones are waited for. A build that began before the purge may not commit such a rollup.
Layouts and excerpts learn only columns from jobs, and a job's demand goes with the job.

**Cost:** Such a table chooses and builds its rollups again, also after an unrelated purge if the jobs that taught one have expired.
What a purge of an earlier release left goes with the next purge of any table.

**Tests:** `tests/purge/test_purge.py::test_another_table_and_its_jobs_keep_no_rollup_that_quotes_a_purged_job` and
`tests/tables/test_upkeep.py::test_a_build_that_outlasts_a_purge_commits_no_sql_of_its_jobs`.
