# An upgrade inspected every table at once

**Found by:** An independent test of the operator's tools.

**How it showed:** With 400 one-file CSV tables on a busy machine, a job on one waited 123 s, and default clients gave up.

**Cause:** Every outdated table's upgrade began together, as did its follower's first survey, so a job's own table queued behind them all. Their drafts also outnumbered
those that a coordinator keeps, which probably explains the missing blobs in its log, and the work that was done twice.

**Fix:** Four tables are upgraded at a time in the background. A job's table does not wait for a turn. A follower begins
once its table's files have been inspected again. The limit on upgrades alone still left the jobs waiting 64 s; with both it is 4 s.

**Test:** `test_many_tables_are_upgraded_a_few_at_a_time_and_a_job_waits_for_none_of_them` and the next, in `tests/tables/test_old_rows.py`.
