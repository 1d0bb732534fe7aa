# An upgrade trusted the copies of a worker that was away

**Found by:** A reading of the code, and an independent test of upgrades.

**How it showed:** Unequal copies from the first release stayed one chunk. A job ran on a file that had not
been inspected again.

**Cause:** The chunk was marked as inspected with all its holders, and files that only absent workers held
were let pass.

**Fix:** Only the copies that were compared stay, and the others join once they are hashed. A submit waits
while any file is outdated. Tables that an earlier upgrade let pass bear no mark, and are not compared again.

**Test:** `test_a_copy_that_the_upgrade_could_not_compare_is_set_aside`,
`test_no_job_runs_on_a_file_that_awaits_its_inspection`, in `tests/tables/test_proving.py`.
