# A true row named Total was refused, and a far time with no range failed jobs

**Found by:** A review of the known issues.

**Cause:** No option said that a file has no totals. And only a footer's ranges were searched for times that nanoseconds
do not reach.

**Fix:** `all_rows` keeps such rows, with their numbers as numbers. With no option the file is still refused, since a total
has the same bytes. A Parquet file that is read whole as it is added has its times with no range read too, and is then
refused or left out as if it had ranges.

That now reaches nested and INT96 times too (`test_so_is_one_that_is_nested_or_int96`), at the cost of reading them at the add.

**Left open:** A far time with no range, in a large file that counts before it is read, still fails the jobs that read it.
No type holds both it and another file's nanoseconds, so the choice is only between a refusal and a failure.

**Test:** `test_a_firm_named_total_is_kept_if_all_rows_are_stated_to_be_true`, in `tests/tables/test_doubtful_rows.py`,
and `test_a_far_time_with_no_range_is_refused_or_read`, in `tests/tables/test_ambiguity.py`.
