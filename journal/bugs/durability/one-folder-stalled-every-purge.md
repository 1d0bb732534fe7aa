# One folder that could not be swept stalled every purge

**Found by:** An independent review of the design. A written table's Parquet file had been added as a table.

**Cause:** Any source in the folder was read as metadata, and all purges shared one step. The periodic look also compared each folder with each
table, for 2.6 s at 4,096.

**Fix:** Each leftover is a task of its own, and one that fails is named with its reason. Owners are indexed by folder.

**Test:** `test_a_folder_that_cannot_be_swept_is_named_and_holds_up_no_other`, and `test_a_look_at_many_folders_reads_each_record_once`.
