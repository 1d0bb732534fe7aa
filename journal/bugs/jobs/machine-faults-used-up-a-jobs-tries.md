# Machines' faults used up a job's tries

- **Found by.** An independent test of large state under faults.
- **How it showed.** A job with a large answer failed with `a reduce has failed 6 times` when one coordinator of three
  was cut off, when the quorum was lost for a minute, or when a duplicate of its last task kept landing on a worker with
  a full disk. Small jobs waited all three out.
- **Cause.** A worker stored each page through one coordinator, drawn at random among those that answered a ping. The
  planner counted every failure of a reduce against the job, even while another attempt was running well. A
  coordinator's executors did the same with their own full disk.
- **Fix.** A worker tries each coordinator in turn, those that lately failed last, and waits 30 s before it reports.
  Only internal errors count against a reduce, and a task goes round all the workers. A job's call on a coordinator
  rests and is made again. The cost: a job on a pool whose disks are all full now waits, and says why, where it failed.
- **Test.** `tests/worker/test_outages.py`, `test_a_reduce_waits_out_full_disks_and_says_why` and
  `test_failing_duplicates_do_not_end_a_job_whose_task_is_only_slow` in `tests/planner/test_reduction.py`, and
  `test_a_jobs_call_waits_out_a_fault_of_the_machine`.
