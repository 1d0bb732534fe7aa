# A text file that is slow to write is taken for a log

**Found by** a review of [the rule for busy logs](rotated-busy-log-failed-its-jobs.md).

**How it shows.** A plain CSV or JSON Lines file is written for over 20 s in a followed folder. From then on its whole lines count, in
fresh answers, before its writer has finished. No value is cut.

**Cause.** A file that has been written for 20 s, and that no refresh could take, is read as a log.

**Why it cannot be closed.** `program > a.csv` is an export if the program ends, and a log if it does not. Until then the bytes, times,
inode, locks and open flags are the same, so any rule gives both one verdict. To wait leaves [a new
log](new-busy-log-was-never-taken.md) out for as long as it is written, and fails the jobs of a rotated one. These were weighed:

| Sign | Why not |
| --- | --- |
| The writer has it open for appending | A log made with `>` is not, an export made with `>>` is, and a writer on another machine does not show. |
| It grows fast, or in whole blocks | So does a buffered log, and a slow query's export does not. |
| A longer wait | It moves the line, and the table is stale from 30 s on. |

Only the writer can tell, by a name that begins with `.` and a rename.

**Test.** `test_a_file_that_is_slow_to_write_is_not_counted_in_part` in `tests/tables/test_rotation.py`, which is expected to fail.
It has the same steps as `test_a_new_file_that_never_holds_still_is_taken`, and asks for the opposite.
