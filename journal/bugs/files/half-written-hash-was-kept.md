# A file that was checked during a write stayed unreadable

**Found by:** One failure of `test_a_job_outlives_a_file_that_is_written_again_during_its_scan` on a busy machine. Its
message was not kept. This cause came from reading, and fits its timing.

**How it showed:** A file of 4 MB was written again in place while it was being checked. Once it was whole, it was still
called changed, in 137 of 200 tries in one process. A job would fail on it, though the table had it as it was.

**Cause:** An executor keeps a file's hash by its change time. A write sets that time as it begins, so the hash of a part
was kept for the whole.

**Fix:** Only a hash that matches is kept. The same tries gave 0 of 200. A file that has really changed is hashed again
at each attempt to read it.

**Test:** `test_a_file_that_was_checked_in_the_middle_of_a_write_can_then_be_read`, in `tests/tables/test_unseen.py`.
