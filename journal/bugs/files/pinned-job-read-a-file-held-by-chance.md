# A pinned table's job read a deleted file that was held by chance

**Found by:** Runs of `tests/tables/test_moving.py` as a whole, on a busy machine.

**How it showed:** A job on a pinned table should fail by the name of a deleted file. It gave the pinned version's right count, marked stale.

**Cause:** While jobs of any table are losing files, a worker holds open each new file that it lists, so that it can still be inspected.
It lent those to every job.

**Fix:** Jobs are lent only the files that a coordinator has asked to be held, which it does only for tables that follow their sources.

**Left:** By reading, the same can happen if a following table over the same files is losing them at that time. The answer is then still
that of the pinned version. That was not run.

**Tests:** `test_a_long_read_of_rollups_misses_no_deletion_whether_pinned_or_not` in that file, which failed in each of three runs without
the fix, and `test_jobs_are_lent_only_the_files_that_a_coordinator_wants`, in `tests/tables/test_holding_ends.py`.
