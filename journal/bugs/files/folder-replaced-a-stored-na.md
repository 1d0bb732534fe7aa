# A folder replaced a stored column of `NA`

**Found by:** An independent test of clients and connectors.

**How it showed:** Under `region=americas/`, a CSV file whose `region` was `NA` in every row had `americas` there.
So had JSON.

**Cause:** A column with no type was taken to have no values. But words for null give it none, and they are values
in text.

**Fix:** Inspection tells such words from empty fields, and a folder fills in only the latter. The text files of
earlier releases are inspected again at the upgrade, and these get new ids.

**Test:** `test_a_folder_does_not_replace_a_stored_word_for_null`, in `tests/tables/test_misreading.py`.
