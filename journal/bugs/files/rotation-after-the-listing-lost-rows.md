# A rotation just after the listing left rows out of a fresh answer

**Found by** a review of the fixes for rotated logs, and then a load script that numbered its rows.

**How it showed.** A CSV log with only its header gained five rows, was rotated some 50 ms later, and gained more. In 5 of 500
answers the later rows counted and those five did not, with no warning. The files were never in that state.

**Cause.** The listing lacked the rotated file, and the inspection read the new one. That was noticed only of a known log that
no longer began with its chunk, and only by its inode or a smaller size. But each new file begins with a bare header, a log may
not have been seen to grow yet, and a truncated file may have its size again.

**Fix.** A chunk with no rows proves nothing of the file that begins with it. Any plain text file that has changed since its
listing, and does not begin with the table's rows, is left for the next listing if its folder has changed too, and has a newer
file whose name begins with its stem. A log's copy is also checked to end with a line, and to begin with the chunk.

**Open.** That sign misses [other names and folders](rotation-to-an-unlike-name-lost-rows.md), and an add does not look for it.

**Test.** `test_a_log_not_seen_to_grow_loses_no_rows_by_a_rotation_after_the_listing` in `tests/tables/test_rotation.py`.
