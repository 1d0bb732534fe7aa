# One small disk failed a job

- **Found by.** An independent test of large state under faults.
- **How it showed.** A window that spilled failed as "out of memory" whenever it landed on the one worker with little
  disk. By reading, held state that filled one disk three times did the same.
- **Cause.** DuckDB reports its limit on spilling as a lack of memory, and both errors were taken as the query's own.
- **Fix.** Both are `OutOfDisk`, and reach the planner as a new kind of failure, `disk`. It bars that worker, and fails
  the job only when no disk that could serve is left. A disk that something else has filled is the machine's fault.
- **Test.** `tests/executors/test_spills.py`, and `test_state_fails_its_job_only_once_it_has_outgrown_every_disk`.
