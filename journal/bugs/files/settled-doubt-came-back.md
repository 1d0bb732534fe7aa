# Deleting one CSV file failed a table for another

**Found by:** An independent check of the last fixes.

**How it showed:** One file had shown that `Total Wine` in another was a name. Once it was deleted, refreshes and
purges were refused, and jobs failed or waited.

**Cause:** Each version judged the old files again, by those that were left. The same held for a last line with no
end, for points between semicolons, and for headers above only text.

**Fix:** The shapes that the table has taken keep their doubts settled. Nothing new is stored. What an earlier
release took counts for nothing, as it had no such doubts.

**Test:** `test_a_doubt_stays_settled_when_the_file_that_settled_it_goes` and the two after it, in
`tests/tables/test_doubtful_rows.py`.
