# A table with 9999-12-31 and nanoseconds was accepted, and failed its jobs

**Found by:** An independent test of the clients and readers.

**How it showed:** One file had such a date and another had nanoseconds. Each read of the column failed with a
conversion error that named no remedy.

**Cause:** The column gets the finest unit, and nanoseconds reach only from 1678 to 2261. No type holds both.

**Fix:** Where the files' ranges show it, the table is refused with the type to state, and a refresh leaves the new file
out. Nested times, files with no ranges and tables that an earlier release added still fail as they are read.

**Test:** `test_a_time_beyond_a_finer_type_is_refused_with_its_remedy` and
`test_a_new_file_whose_times_no_type_would_hold_is_left_out`, in `tests/tables/test_ambiguity.py`.
