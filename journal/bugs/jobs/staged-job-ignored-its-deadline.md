# A job of several stages ignored its deadline

- **Found by.** An independent test of large state.
- **How it showed.** With `deadline=3`, a job whose last join was slow was still running after 20 s.
- **Cause.** Only stages knew the deadline. The steps between and after them did not, and nor did a job with no stage.
- **Fix.** Each of those steps is ended a second after the deadline. The job stops, says so, and publishes any answer
  that it was holding back.
- **Test.** `test_a_deadline_stops_its_last_step_too`.
