# A corrected file in a swapped folder is left out after a drop and a purge (open)

**Found by** an independent test of changing sources.

**It shows** when a worker's folder is swapped for an empty one, the table is dropped, a corrected file is written, and the
table is purged and added again. The file is left out until it is touched, and the table says that it is stale.

**Cause.** The empty folder passes for a lost disk, so its files from before the purge are barred. No fix was tried, as a
narrower bar might let erased rows return.

**Test.** `test_a_corrected_file_in_a_swapped_folder_is_counted_after_a_drop_and_a_purge`, which is expected to fail.
