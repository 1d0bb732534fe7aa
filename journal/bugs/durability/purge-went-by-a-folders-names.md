# A purge missed a renamed table's files, and swept a stranger's

**Found by:** An independent test of the operator's tools. A table that was replaced and then renamed kept its first files. A purge of a reused name
swept another table's litter.

**Cause:** A folder's record had only bare names.

**Fix:** It has its table's id too. A folder that a live table has belongs to that table alone.

**Test:** `test_folders_go_by_the_table_and_not_by_its_names`.
