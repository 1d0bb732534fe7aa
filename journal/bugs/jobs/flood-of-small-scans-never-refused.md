# A flood of small scans was never refused

- **Found by.** An independent test of the fixes to admission and to machines' faults.
- **How it showed.** Sixteen users sent one worker sixteen times the scans that it could do, and all were admitted.
- **Cause.** The allowance for a small scan shrank with the users who were waiting, but not with their jobs.
- **Fix.** A user's share is split among that user's jobs that are not ready. In an overload, a user with such jobs is
  therefore refused sooner. A scan is still judged by its bytes, and not by its expressions.
- **Test.** `test_a_users_share_is_split_among_the_jobs_that_it_has_waiting`.
