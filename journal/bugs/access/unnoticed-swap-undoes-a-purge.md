# Erased rows return with a folder that a purge did not know to be away (open)

**Found by** reading the fixes for disks that return. The tests show each case.

**It shows** when the old folder is put back after the purge, and its rows are counted. The purge makes no bar in these cases.

| Case | Cause | What was tried, in 28cacd1 |
| --- | --- | --- |
| The folder is swapped and written to while its table stays, with no refresh between | That looks like any rewritten folder. | A survey noted each folder that had another identity and had lost files. Its bar ended at the oldest file seen in the new one. |
| A folder with files from before the drop is in its place, also behind a link | An old file is taken for the old folder's return. | The same bar, by the folder's identity and not by its files' age. It missed a folder with a file older than the erased one. |
| The table was dropped, and the worker is down | It cannot be asked. | Its folders' names outlasted the purge, and it was asked when it returned. |
| The table was dropped, and the folder is not among the 64 that are recorded | It is not asked about. | The purge listed the source, and barred any other folder with no file from before the drop. It missed one with older files. |

These closed most of the leaks, but each [left out good files](wider-bars-left-out-good-files.md) after ordinary use, so all were
undone. A bar is a folder and a time, and cannot tell an erased file that returns from a corrected one that was staged before the purge.
That needs a stored list of the files that were erased, which is a new format.

**Tests,** expected to fail, in `tests/purge/test_swapping.py`: `test_a_folder_is_swapped_and_written_to_while_its_table_stays`,
`test_a_swapped_partition_is_noticed_by_a_table_that_follows_its_source`, `test_a_folder_with_older_files_is_in_its_place`,
`test_a_folder_whose_files_are_older_than_the_erased_one_is_in_its_place`, `test_a_folder_goes_while_its_worker_is_down` and
`test_one_of_many_folders_goes_after_the_drop`.
