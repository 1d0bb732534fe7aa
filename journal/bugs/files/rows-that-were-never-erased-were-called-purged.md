# Rows that were never erased were called purged

**Found by:** An independent test of tables' files. No release had it.

**How it showed:** After a purge, new files were left out, with the advice to delete them. One had -1 where an erased file had 0. The
other was merged from the halves of a file that had been split before the purge.

**Cause:** DuckDB hashes a `HUGEINT` by the XOR of its halves' hashes, which is 0 for both 0 and -1. And a purge erases the digest of
every file that has left, though its rows may count in others.

**Fix:** A whole number is hashed as a `BIGINT`, or as text if it is too wide. A file with an erased digest is spared if that is the sum
of files in the table's last version, so no row comes back that did not count a moment before.

**Left open:** If a refresh sees only some of those parts go, or all go before the merged file comes, it is still called purged. To trust
the parts' marks would let in the rows of a part that was purged meanwhile. To drop the digest at the split would let the whole file back
in another order once its halves are erased. A purge cannot add digests up, as a history has only their hashes.

**Tests:** `test_no_two_numbers_have_one_digest`, in `tests/tables/test_merged_files.py`, and `tests/purge/test_split_files.py`.
