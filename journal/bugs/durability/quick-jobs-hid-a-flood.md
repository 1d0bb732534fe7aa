# Quick jobs hid a flood of scans

- **Found by.** An independent test of the fixes to admission and to machines' faults.
- **How it showed.** Beside dashboards whose queries were answered at once, no scan of a flood was refused.
- **Cause.** Once half the new jobs had a snapshot at once, those with none were taken to be long by nature, and left
  both queues. But a job that needs no worker passes even a jammed pool, and so does a small one, as workers share their
  time out by user.
- **Fix.** A first snapshot that cost no worker's time no longer shows that of the queue of scans. And that queue excuses
  only one job of each user, until it is ready. The cost: a crowd of users with several long jobs each has other large
  scans refused, as it has where there are no quick jobs. Small scans still pass.
- **Test.** `tests/durability/test_hidden_flood.py`.
