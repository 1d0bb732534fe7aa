# A mount that one worker lost was taken for deleted files

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** Exact, fresh answers counted 100 rows for 200.

**Cause:** Any worker was asked whether the emptied folder was a mount point, and not the one that had listed
it.

**Fix:** The worker that listed is asked. A folder also counts as unmounted if a missed file is back by then,
or if it was a mount point and is one no longer, even with new files in it. A mount that appeared later, on other workers
only, was at first still not seen. Now every listing names the folders that it found empty, and every 10 s up to 16 other
workers are asked about them. One that finds files is asked again after the lister, as a file may have come and gone.
The table is then stale, and an add is refused.

**Test:** `test_the_worker_that_listed_a_folder_says_why_it_was_empty` and
`test_a_mount_that_appears_only_on_other_workers_is_seen`, in `tests/tables/test_lost_disks.py`.
