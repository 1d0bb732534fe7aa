# An empty object named as a folder hid what lay below it

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** A Delta table stayed at one commit, and its partitions could be added as plain Parquet.

**Cause:** A prefix was listed only if its HEAD gave 404.

**Fix:** Logs are listed with no HEAD. Any other source is listed if its object is empty or its HEAD is
refused.

**Test:** `test_an_object_that_marks_a_folder_hides_nothing`,
`test_keys_need_only_list_what_lies_below_a_folder`, in `tests/tables/test_logs.py`.
