# A struct's field that a lake got back was null in the samples

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** A ready answer bounded a count of 0 near 2,400,000.

**Cause:** Returning fields were sought only at the top level.

**Fix:** They are sought at any depth. The upgrade samples again every lake's files that have structs.

**Test:** `test_a_file_whose_nested_field_comes_back_is_a_new_chunk`, in `tests/tables/test_misreading.py`.
