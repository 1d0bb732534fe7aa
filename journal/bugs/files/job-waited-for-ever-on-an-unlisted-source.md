# A job waited for ever once its source was empty, or could not be listed

**Found by:** A rerun of a broken link to a worker's disk, on a cluster.

**How it showed:** A table's folder was deleted, or a link in it broke. Every job that needed one of its files said
that it waited for them to settle, and never ended.

**Cause:** A job gave up on a lost file only if the table's entry had a problem. But a table that can take nothing from
a look stays as it was, and only its follower knows why. The wait ran out after a minute, and the job began again.

**Fix:** A job also fails, by the file's name, once every look at one of that file's holders has been refused for 10 s.
An outage, an absent worker, files that are moving and a fault on another worker do not count.

**Test:** `test_a_job_fails_by_a_file_whose_source_is_empty_or_cannot_be_listed`, in `tests/tables/test_losses.py`.
