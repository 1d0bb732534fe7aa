# A folder with a busy log could not be added

**Found by** an independent test of clients and text files.

**How it showed.** With a log that gained 20 lines a second, `add_table` failed five times of five. It said "still being
written", or "two readings of it gave different rows".

**Cause.** A file that the table lacked had to hold still for a whole inspection. A change was looked for only after one that
had succeeded, so a failure that the change had caused was blamed on the file's text.

**Fix.** If an add or a refresh cannot read a new file or a known log, and that has grown since it was listed, its whole lines are
taken by a proved copy. A file that changed during a failed inspection is said to be still being written.

**Cost.** Such a file is inspected twice. A plain text file that is still being copied is added as far as its whole lines go, and
then followed, where the add failed. One that is open, ends within a line and does not grow meanwhile is still refused.

**Test.** `test_a_log_that_never_holds_still_can_be_added` and `test_a_refresh_says_that_a_rewritten_file_is_unfinished`, in
`tests/tables/test_growing.py`.
