# A JSON string became null beside another file's numbers

**Found by:** An independent test of the clients and readers.

**How it showed:** `{"v":"NA"}` in one file and `{"v":1}` in another gave a null and 1. In one file they gave both as
text, as the manual says.

**Cause:** A column of only such words has no type, so it took that of the other files.

**Fix:** The file's dialect notes the columns that have such words. Beside numbers or booleans they make the column
text, with a note. Beside times or objects, where a word can be no code, it is still null, and so is an empty string.
Each such column costs one more read, up to its first word, when the file is added.

**Test:** `test_a_json_word_beside_numbers_is_text_however_the_rows_are_filed`, in
`tests/tables/test_ordinary_files.py`.
