# A damaged file was taken for a rotated log

**Found by** a review of the fixes for rotated logs.

**How it showed.** `sales.csv` had 1,000 rows and was damaged, while `sales-2.csv` arrived with 7. Jobs answered 7, with a
warning, where they should fail by the damaged file's name.

**Cause.** The [rule for rotations](bug-rotated-log-counted-twice.md) went by the names alone, and dropped the old chunk.

**Fix.** A file that is not compressed can be a log's copy only if it is at least as large as the chunk.

**Open.** A larger or compressed one is still taken for a copy. Answers then say that they are stale, and name the damaged file.

**Test.** `test_a_smaller_file_is_no_copy_though_it_is_named_like_one` in `tests/tables/test_rotation.py`.
