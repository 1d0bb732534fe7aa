# A job's epoch chooses its route (open)

`_may_run_whole` and `GraphJobs` take an epoch above 1 for a resumed job. But coordinators take turns in the epochs, so most new jobs have one too. A join over one small table therefore runs
whole on the first coordinator, and as fragments on the others. Both answers were right. By a reading of the code, new jobs on the others also get no early answer from slices.

90c6dc5a told the planner whether a job is adopted. It was taken back, as the fault harness reaches the exchange only by this accident: its tables are within `lookup_mb`.
With that commit both tests of `tests/faults/test_phases.py` failed. One run also showed a fault that is **not fixed**: a client of a changing lake got `NotFound` for a catalog blob.
The likely cause is that `Lookups.complete` reads a version that has been swept.

To do: mend that read, set `lookup_mb` to 1 for `phases` and `--joins`, assert there that fragments ran, and then use `is_adopted` in both places.
