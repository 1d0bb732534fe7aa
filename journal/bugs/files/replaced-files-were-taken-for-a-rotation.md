# Files that an exporter replaced were taken for a rotated log

**Found by** an independent test of the fixes for rotated logs.

**How it showed.** Between the listing and the reading, a file was replaced, rewritten or appended to while another arrived.
`add_table` and `refresh()` were refused, as it seemed "to have been rotated", and a refresh could commit 100 rows of 300. A followed
table did not take an archive that was often replaced while others arrived. Many rewritten files took the square of their number to refresh.
And a log that was appended to a fixed archive, which the refresh had just read, was taken without those lines.

**Cause.** [The guard for unlike names](rotation-to-an-unlike-name-lost-rows.md) went by sizes, compression and inodes, and ext4
gives a replaced file's inode to the next new file. An older rule then took the same inode for proof that the refused file's rows had
moved, and dropped its chunk.

**Fix.** The guard is undone. A chunk with rows is dropped only for a file that has its fingerprint, or begins with its bytes. That
search hashes a file once for each size that is sought.

A reused inode or a namesake still makes a changed file wait for another listing. A refresh that is asked for now makes that listing
itself, up to three times, and reads only what is left. It does not do so for a file that changes while it is read, as it might
then catch its writer in a pause.

**Test.** `tests/tables/test_exporters.py`.
