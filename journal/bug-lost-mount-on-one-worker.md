# A mount that one worker lost was taken for deleted files

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** Exact, fresh answers counted 100 rows for 200.

**Cause:** Any worker was asked whether the emptied folder was a mount point, and not the one that had listed
it.

**Fix:** The worker that listed is asked. A folder also counts as unmounted if a missed file is back by then,
or if it was a mount point and is one no longer, even with new files in it. An add asks every worker about the
folders that its lister found empty. A mount that appears later, on other workers only, is still not seen.

**Test:** `test_the_worker_that_listed_a_folder_says_whether_it_is_mounted`,
`test_a_table_is_not_added_by_a_worker_that_lacks_a_mount`, in `tests/tables/test_unseen.py`.
