# Runs that were small enough to send added up on the coordinator

- **Found by.** The script of "Wide groups were sent to the coordinator", run again on a busy machine.
- **How it showed.** "While splitting, the query needs more memory than it may have", with 7 GB taken on the coordinator.
- **Cause.** Each run was limited, and their sum was not. On a quiet machine a slice had many chunks, so its run was held. On a
  busy one slices and duplicates had one chunk each, of 29 MB, and each was sent. With `tuning.worker.slice_cpu` and
  `slice_seconds` at 0.001, 71 of 72 chunks were, and the job failed.
- **Fix.** While a planner has over 256 MB of a job's state, it takes back its grants and makes ones whose runs are all held.
  That alone let in 30 chunks, for the workers went on scanning while their results queued. So a worker also holds a job's
  runs while over 32 MB of them are unsent.
- **Cost.** Runs that are held count only towards the exact answer, so a job with that much state may be ready later.
- **Test.** `test_duplicates_that_are_small_enough_to_send_are_held_once_they_add_up` and
  `test_a_jobs_runs_are_held_while_its_planner_is_behind_in_taking_them`.
