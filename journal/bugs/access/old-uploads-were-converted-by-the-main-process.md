# Purges and upgrades converted uploads in the coordinator's main process

**Found by:** A review of the work whose cost turns on a user's input.

**How it showed:** A purge of a wide upload took seconds of the main process's CPU, under no limit on memory.

**Cause:** A purge rebuilds an upload's columns, and an upgrade retypes them. Both ran in a thread.

**Fix:** Both are errands of a planner's executor, as a new upload is. They therefore need a running planner.

**Left as it is:** The rows of a small table of files come from workers as Arrow, and the main process writes them out
once, in a thread. That is a copy of at most `limits.lookup_mb`, and sending them to an executor would take the same copy.

**Test:** `many_columns_purged` in `tests/e2e/test_costly_inputs.py`, and `tests/purge/test_errands.py`.
