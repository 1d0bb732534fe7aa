# A job that ran out of money never stopped

**Found by** the new test of `on_limit="best"`, which tries one query at many costs.

**How it showed.** A query with no early answer and a `max_cost` a little short of its need ran for ever, with no task. Over Postgres
the statement hung. With less money or more, it ended.

**Cause.** A job that can buy no more chunks stops once its last estimate is out. A job with no early answer makes no more rounds once
its state is too large to keep, so that never came.

**Fix.** Such a job has nothing to wait for, and stops.

**Test.** `test_no_client_takes_a_snapshot_with_no_estimate_for_the_best_answer` in `tests/postgres/test_estimates.py`.
