# An Iceberg column that took a dropped name summed the dropped column

**Found by:** An independent test of lakes.

**How it showed:** A sum was 6 for 600.

**Cause:** In a file with no field ids, the name mapping gave the old column the new one's id.

**Fix:** A file is refused if two of its fields have one id, or if it uses a renamed field's name that another field has
had in any schema.

An independent test of the clients then found the same with a column that is added, and not renamed, under an old name.
That is refused too, but only in a file that was added before the new column, or by a snapshot that has expired. So files
may still be added with no ids afterwards. Such a table's files are inspected once more, and keep their chunks.

**Test:** `test_so_is_one_that_a_new_column_has_taken` and `test_a_name_that_two_iceberg_columns_have_had_is_refused`, in `tests/tables/test_lake_changes.py`.
