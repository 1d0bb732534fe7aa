# A refreshed table was still stale

**Found by:** CI under load, in `test_a_purge_that_repeats_after_a_restore_keeps_the_replicas_of_newer_files`.

**How it showed:** A refresh took a file that was set aside back into a pinned table. The next answer was stale, and said
that the table lacked that file.

**Cause:** The list of such files was made for the version before, and stood until the next round, which no job awaited.

**Fix:** After a survey, a job on a table with such files awaits a new round. A search that a survey overtakes is made again.

**Test:** `tests/repair/test_unclaimed.py`. A delay of 2 s in the round served to try the first case.
