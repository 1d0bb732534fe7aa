# `_tmp_day=1` was counted beside `day=1`

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** 400 rows for 200.

**Cause:** A name with `=` was never a marker, so that a key may begin with `_`.

**Fix:** Such a folder is left out beside partitions that have no `_`, or if it begins with a word such as
`_tmp_`.

**Test:** `test_a_copy_of_a_partition_is_left_out`, in `tests/tables/test_misreading.py`.
