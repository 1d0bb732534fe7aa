# A folder did not fill in a column of empty JSON strings

**Found by:** An independent test of changing sources.

**How it showed:** Under `p=2024/`, `"p":""` was null. The last release gave 2024, as a CSV file's `""` still did.

**Cause:** A stored word for null, such as `NA`, keeps a folder from filling in its column. Inspection counted every
field that is not null as such a word. An empty CSV field is null by then, but an empty JSON string is not.

**Fix:** An empty string is not counted as a word.

**Test:** `test_a_folder_fills_in_a_column_of_empty_json_strings`, in `tests/tables/test_misreading.py`.
