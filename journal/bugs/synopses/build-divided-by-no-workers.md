# A build divided by its number of workers, which was 0

- **Found by.** An independent test of the core, in the logs of runs under faults.
- **How it showed.** `ZeroDivisionError` when a coordinator lost its last worker while it built a table of small files.
- **Cause.** Bundles were sized by the workers that were connected.
- **Fix.** They are sized for one at least, and wait for it as other errands do.
- **Test.** `test_bundles_wait_for_a_worker_when_the_last_has_left`.
