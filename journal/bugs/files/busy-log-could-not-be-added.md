# A folder with a busy log could not be added

**Found by** an independent test of clients and text files.

**How it showed.** With a log that gained 20 lines a second, `add_table` failed five times of five. It said "still being
written", or "two readings of it gave different rows".

**Cause.** A file that the table lacked had to hold still for a whole inspection. A change was looked for only after one that
had succeeded, so a failure that the change had caused was blamed on the file's text.

**Fix.** Only the message: a file that changed during a failed inspection is said to be still being written.

**Tried and undone.** An add took the whole lines of a file that had grown since it was listed. That added the log. But it also
added a file that was still being copied, and answered from a part of it with no warning, which is worse than a refusal.

**Test.** `test_a_log_that_never_holds_still_can_be_added`, which is expected to fail, and
`test_a_refresh_says_that_a_rewritten_file_is_unfinished`, in `tests/tables/test_growing.py`.
