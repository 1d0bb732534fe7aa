# Quick jobs hid a flood of scans

- **Found by.** An independent test of the fixes to admission and to machines' faults.
- **How it showed.** Beside dashboards whose queries were pruned away, no scan of a flood was refused.
- **Cause.** Once half the new jobs had a snapshot at once, those with none were taken to be long by nature, and left
  both queues. But a job that needs no worker passes even a jammed pool.
- **Fix.** A first snapshot that cost no worker's time no longer shows that of the queue of scans. Still open: quick
  jobs that do use workers hide a flood of scans that have no snapshot.
- **Test.** `tests/durability/test_hidden_flood.py`, whose second case is expected to fail.
