# A purge kept the partition of a file that had been set aside

**Found by:** An independent test of the operator's tools. The folder's name was the erased value, and it was in the ledger and a new backup.

**Cause:** A table's notes of its folders outlasted the file, and so did the list of files set aside in a refresh's receipt.

**Fix:** A purge drops the notes of partitions that lead to no file, and blanks that list.

**Test:** `test_the_partition_of_a_file_that_was_set_aside_is_forgotten`.
