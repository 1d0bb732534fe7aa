# Files that are not on a lost disk are left out after a drop and a purge (open)

**Found by** an independent test of purges, and one of real mounts.

**It shows** when a dropped table's folder is deleted and made again, its name is purged, and a folder of corrected files is then
renamed into its place. The next table leaves them out, and says that it is stale, until they are touched. So it does with files
that lay under a bare mount point before the drop.

**Cause.** A folder that is made again cannot be told from a lost disk's mount point. Its bar is a path and a time, and files
that move with their folder keep their times.

**Considered, and not built.** A bar that ends at the drop would let in the corrected files, but also erased rows that were written to
the lost folder after the drop. A bar that holds only while the folder has its old identity would do, but bars are applied to a listing
before the folders' identities are asked for, and not every file system keeps them across a mount.

**Tests,** expected to fail: `test_a_corrected_folder_is_moved_in_after_the_purge` and
`test_a_later_table_counts_a_hidden_file_that_the_purge_saw`.
