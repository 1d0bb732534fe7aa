# A damaged file was taken for a rotated log

**Found by** a review of the fixes for rotated logs.

**How it showed.** `sales.csv` had 1,000 rows and was damaged, while `sales-2.csv` arrived with 7. Jobs answered 7, with a
warning, where they should fail by the damaged file's name.

**Cause.** The [rule for rotations](rotated-log-counted-twice.md) went by the names alone, and dropped the old chunk.

**Fix.** To ask that the copy be as large as the chunk still let a larger or compressed file pass. So names and sizes no longer
count. A worker looks whether a new file, once decompressed, begins with the chunk's bytes.

**Test.** `test_a_smaller_file_is_no_copy_though_it_is_named_like_one` and `test_a_larger_file_is_no_copy_if_it_begins_otherwise`
in `tests/tables/test_rotation.py`.
