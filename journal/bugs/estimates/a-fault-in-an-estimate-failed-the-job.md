# A fault in an estimate failed the job

**Found by** an independent test of answers (one float of 1e300, in a row that the query did not match), and by a benchmark
(`error=1e-250`).

**How it showed.** "internal error: OverflowError", for a job whose exact answer needs no estimate.

**Cause.** Forecasts square how many times too wide a bound is, and Python's floats raise where NumPy's give infinity. Behind that,
any error of an executor's call ended its job, whatever the call was for.

**Fix.** A shortfall over 1e50 counts as infinite. And a call that only estimates now names how its job goes on without it: rounds of
samples, waves of shards, slices and the early answers of stages. The job's log says so. A bug is also logged by the node, and the
tests fail on any cluster that has logged one, so that the fallback hides nothing.

**Tests.** `tests/e2e/test_failed_estimates.py`, and `test_an_estimate_that_fails_leaves_its_job_to_end_exactly` in
`tests/planner/test_lifecycle.py`.
