# A new log that never held still was never taken

**Found by** an independent test of clients and text files.

**How it showed.** A logger opened the next day's file in a followed folder, and appended 100 lines a second. The table took
none of its rows, and was stale for as long as it was written.

**Cause.** Only a path that the table had could be read as a log. A new one had to hold still for a whole inspection.

**Fix.** A path is a log once it has been [written for 20 s](rotated-busy-log-failed-its-jobs.md) and no refresh could take it.

**Test.** `test_a_new_file_that_never_holds_still_is_taken` in `tests/tables/test_rotation.py`.
