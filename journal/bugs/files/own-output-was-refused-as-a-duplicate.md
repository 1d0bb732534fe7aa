# The output of a COPY was refused as a duplicate

Found by an independent trial of bugs that other engines' users reported.

**How it showed.** Two tasks each wrote one equal row of a rare partition, and the first advice was to delete one.

**Cause.** The two files had the same bytes.

**Fix.** Each task puts a random id in its footers, and the refusal names `accept_duplicates` first. The files of one task
are alike only if 128 MB of rows repeat.

**Test.** `tests/tables/test_duplicates.py`.
