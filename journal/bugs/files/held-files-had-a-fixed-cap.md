# A job never ended if over 4,096 files, or 512 MB of objects, went during it

**Found by:** A review of the fix for rolling tables.

**How it showed:** Each start lost a file past those that were held, until the job failed after 1,000 moves.

**Cause:** Each loss doubled the number of held files only up to 4,096, and the room for copies was fixed.

**Fix:** Both go on doubling. What is left is the machine's own: a quarter of the worker's descriptors, and a quarter
of its free disk. Past those, a version's bytes exist nowhere.

**Cost:** A job that has met many losses has a longer list sent to the workers each second, and more copied.

**Test:** `test_a_job_that_keeps_losing_files_has_all_of_them_held` and
`test_files_on_a_network_mount_are_copied_while_there_is_room`, in `tests/tables/test_holding.py`.
