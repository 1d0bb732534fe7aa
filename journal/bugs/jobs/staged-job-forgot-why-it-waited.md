# A job of several stages forgot to say why it waited

- **Found by.** A new test of jobs that wait for a retired worker.
- **How it showed.** The job said `waiting for one of ...` for a moment, and then nothing, though it still waited.
- **Cause.** Each snapshot of a stage cleared that stage's message, and a stage says a thing only once.
- **Fix.** Only its exact snapshot clears it.
- **Test.** `test_a_job_stops_waiting_for_a_worker_whose_files_were_restored_on_another`, with two stages.
