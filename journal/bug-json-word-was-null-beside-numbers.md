# A JSON string became null beside another file's numbers

**Found by:** An independent test of the clients and readers.

**How it showed:** `{"v":"NA"}` in one file and `{"v":1}` in another gave a null and 1. In one file they gave both as
text, as the manual says.

**Cause:** A column of only such words has no type, so it took that of the other files.

**Tried, and undone:** Such a word made the column text. An independent test of that change showed it to be worse: one
new file whose only value was `"N/A"` turned a live numeric column into text at the next refresh. `sum` then failed,
`min` of 9 and 100 was '100', and other files' `""` stopped being null.

**Now:** Not fixed. A file that has only such words under a key takes the other files' type, and its words are null, as
in CSV. So the result still depends on how the rows are filed. The manual says so, and stating `VARCHAR` keeps the words.

**Test:** `test_a_new_json_file_of_null_words_leaves_a_columns_type`, in
`tests/tables/test_ordinary_files.py`.
