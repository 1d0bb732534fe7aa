# A job waited for a retired worker

- **Found by.** An independent test of the core under faults.
- **How it showed.** A worker died for good, its files were restored on another, and the table was refreshed with
  `forget_absent`. New jobs were exact, and the running one waited for ever.
- **Cause.** A job's version names its files' holders, and a job moved only when it met a lost file.
- **Fix.** While a job waits for holders, its owner looks each second for a version that does without them, and moves it
  there. A job of a pinned table moves only if that version has the same files.
- **Test.** `test_a_job_stops_waiting_for_a_worker_whose_files_were_restored_on_another`.
