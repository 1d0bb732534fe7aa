# A folder does not fill in a column of empty JSON strings (open)

**Found by** an independent test of changing sources.

**It shows** under `p=2024/`, where `"p":""` is null. The last release gave 2024, as a CSV file's `""` still does.

**Cause.** Likely, and not traced: the empty string counts as a stored word for null, like `NA`. No fix was tried.

**Test.** `test_a_folder_fills_in_a_column_of_empty_json_strings`, which is expected to fail.
