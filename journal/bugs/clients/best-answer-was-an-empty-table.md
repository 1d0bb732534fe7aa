# The best answer of a job with no estimate was an empty table

**Found by** an independent test of answers.

**How it showed.** With `on_limit="best"`, a count of heavy users that stopped at a limit succeeded with no rows, in Python, over
Postgres and in the command. A dashboard drew "no data".

**Cause.** Such a job publishes a snapshot with no rows, to keep its progress. Each client took any snapshot for an estimate.

**Fix.** `is_success` in `model/success.py` decides for all three. A snapshot that is not ready is an estimate only if it has rows and
some bound. That needs no new mark, so it also holds for stored snapshots, and covers a row of nulls for a `mode`.

**Test.** `test_no_client_takes_a_snapshot_with_no_estimate_for_the_best_answer` in `tests/postgres/test_estimates.py`.
