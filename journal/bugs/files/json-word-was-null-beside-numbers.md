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

**Why it cannot be closed:** The two filings agree only if one of them changes, and each way spoils ordinary files.

| Way | Spoils |
| --- | --- |
| The word is text in both | The live numeric column above |
| The word is null in both | A file of codes such as `1`, `2` and `"NA"`, whose words are kept today, as the manual promises. They would be lost in silence, and `x = 'NA'` would fail. |
| The split filing is refused, or its new file left out | A feed that writes `""` or `"N/A"` for no reading, as soon as one file has no other value |

Nothing in the bytes says whether `"NA"` is a missing number or North America. Only the first way was run.

**Test:** `test_a_new_json_file_of_null_words_leaves_a_columns_type`, in
`tests/tables/test_ordinary_files.py`.

Still failing: `test_a_json_word_is_read_alike_however_the_rows_are_filed`, in the same file.
