# Small scans were refused beside long jobs

- **Found by.** The project's own list of known bugs, and an independent test that reproduced it.
- **How it showed.** Once twelve users had a long job each, another's small scan was refused, even on a pool that was
  idle because those jobs waited for a dead worker.
- **Cause.** Admission took every job that was not ready to be ahead of a new one.
- **Fix.** A job that waits for a worker or a fault leaves both queues, and so does one with no snapshot while most new
  jobs pass it. The planner lets in a scan whose share of the pool would end it in 2 s. The case that had been cut from
  the test is back.
- **Test.** `test_nor_do_jobs_that_are_long_by_nature`, `test_nor_do_jobs_that_only_wait_for_a_worker` and
  `tests/planner/test_passing.py`.
