# A corrected file in a swapped folder was left out after a drop and a purge

**Found by** an independent test of changing sources.

**It showed** when a worker's folder was swapped for an empty one, the table was dropped, a corrected file was written, and the
table was purged and added again. The file was left out until it was touched, and the table said that it was stale.

**Cause.** The empty folder passes for a lost disk, and all its files from before the purge were barred, even those in plain view.

**Fix.** The purge looks at the folder. Its bar ends at the first file that was written there since the loss, as all on the lost
disk are older. Under a real mount point such a file may have lain hidden, so there it must also be newer than the drop.

**Test.** `test_a_corrected_file_in_a_swapped_folder_is_counted_after_a_drop_and_a_purge`
