# A file that had come back with its disk was left out when its folder was renamed

**Found by:** A reading of the bars that a purge puts on a lost disk, then shown on a cluster.

**How it showed:** A worker's disk was away during a purge. It came back, and its copy of a file rejoined the table and
became the only one. Its folder was then renamed. The table lost those rows, and was stale, with the untrue reason that
the file had not been in it at the purge.

**Cause:** A bar holds for any new path with an old change time, and a folder's rename changes none of its files' times.

**Fix:** A bar does not hold for a file with the change time and inode of a copy that the table has on that worker.
The table already shows those rows, so nothing that was erased comes back.

**What stays:** Bars are still never lifted, as the disk may hold erased files that the present source does not name.
If such a table is dropped and added again, nothing tells which files it had. A file from before the purge with no
copy outside the bar is then left out and named, until it is touched, as the manual says.

**Test:** `test_a_file_that_the_table_has_taken_back_may_move_with_its_folder`, in `tests/purge/test_returning.py`.
