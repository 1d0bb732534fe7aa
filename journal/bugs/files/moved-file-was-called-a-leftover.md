# A moved file was called a leftover after a restore

**Found by:** An independent test of tables' files.

**How it showed:** A file came after the backup, and was moved to another worker while the cluster was down. The restored table left it out, and the first advice was to delete it.

**Cause:** `_recall` asks the workers which files they have had and now lack. One that was moved gives the same answer as one that was compacted away.

**Fix:** Only of the advice, which now says to delete a copy only if it is a leftover, and names a move. The file is still left out, and the table stale, until `accept`.
To count it unasked would count a leftover twice.

**Test:** `test_a_moved_file_is_not_simply_to_be_deleted`, and `test_a_moved_file_counts`, an expected failure.
