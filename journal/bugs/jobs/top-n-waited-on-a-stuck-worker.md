# A top N waited for ever on a stuck worker

- **Found by.** An independent test of large state under faults.
- **How it showed.** With one holder's executors stopped, the job stayed at `shrinking the state on the workers: 1 parts
  are left`.
- **Cause.** A sketch or a thinning was never given up, and nor was a gather while none had finished.
- **Fix.** Each is given up after four times its predicted time and 10 s. The reducers then fetch the runs as they are,
  which the holder's own process serves.
- **Test.** `test_thinning_on_a_stuck_worker_is_given_up`.
