# An erased file came back at the path of its corrected version

**Found by** a reading of the bars, while [a swapped folder](../files/swapped-folder-bars-a-corrected-file.md) was being mended.

**It showed** when a corrected file was written where a lost disk had been, the table was purged, and the disk came back with
the old file under the same name. The table took it, with the erased rows.

**Cause.** Bars held only for new paths. This file passed for a rewritten one.

**Fix.** They hold for any version that the table does not have.

**Test.** The end of `test_a_corrected_file_in_a_swapped_folder_is_counted_after_a_drop_and_a_purge`.
