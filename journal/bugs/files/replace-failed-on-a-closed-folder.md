# A replace failed if a folder of the old table was closed

**Found by** an independent check of the last fixes.

**It showed** as a raw `[Errno 13]`, though the new source left that folder out.

**Cause.** A replace looks for lost disks under the old table's folders, and `Path.is_dir` raises beneath a closed one.

**Fix.** What is closed counts as not there.

**Test.** `test_a_folder_of_a_replaced_table_may_be_closed`
