# A purge told the operator to delete a table's only files

**Found by:** An independent test of the operator's tools. After a restore on new workers, the report named the table's folder as stray.

**Cause:** The report never asked whether an entry had files there.

**Fix:** Each report lists such a folder first. If a table has a file in it, the table is named and the folder is not. A place that could not be
searched was named as stray too, and is now named as out of sight.

**Test:** `test_a_restored_cluster_names_what_it_has_forgotten_and_no_folder_in_use`.
