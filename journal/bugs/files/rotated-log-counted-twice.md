# A rotated log was counted twice, in an exact and fresh answer

**Found by** an independent test of changing sources.

**It showed** as a `count(*)` of 600,300 with 300,841 lines ever written, after `app.jsonl` had been renamed to
`app-1.jsonl`, or copied and truncated, and the new `app.jsonl` gained 200 lines a second.

**Cause.** A path that cannot be taken keeps its old chunk, and the refresh took the same rows again under their new name.
Only a version that had lost chunks was held back for an unreadable file.

**Fix.** A version is also held back if it gains any chunk while it keeps one whose file is unreadable and no longer
begins with it. If that lasts, the table is stale, and names the file.

That stale version still had the rows twice. So a path that is left out now loses its old chunk if the version has those
rows elsewhere: another file [begins with its bytes](log-copied-to-an-unlike-name-counted-twice.md).
To drop every outlived chunk was rejected: jobs must fail by a damaged file's name.

**Cost.** While a file is rewritten in place, the table's other changes wait for it, for up to 30 s.

**Test.** `test_old_rows_are_not_counted_under_both_names`, `test_old_rows_count_once_while_the_new_file_stays_unreadable`
and `test_compressed_rows_count_once_while_the_new_file_stays_unreadable`

An independent check found that the first bytes missed a gzip log that gains members, and a log whose line ends come before
its rows. Both are now traced (`test_a_log_that_ends_in_no_line_end_is_traced`).

**Open.** It also found two cases that the first bytes miss and the guess by names and sizes had caught: old lines that are appended
to another file, and S3, where no worker is asked. While the new log cannot be read, the table keeps both chunks, and its jobs
fail. The guess is not brought back, as it left sound files out of answers.
`test_old_rows_count_once_at_the_end_of_an_archive` is expected to fail.
