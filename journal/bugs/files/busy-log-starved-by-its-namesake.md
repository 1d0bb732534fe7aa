# A busy log is starved by its namesake

**Found by** an independent test of the latest fixes.

**How it showed.** With `app.csv` and `app-error.csv` busy, in a folder that gains ten files a second, a rotated `app.csv` was not taken in 80 s. Answers said that they were stale.

**Cause.** `rotation.came_after` takes any newer file that begins with the stem for a rotated copy. Without it, a rotation lost rows from fresh answers.

**Tried, and undone.** The worker only named the files that might be copies. One counted if the listing lacked it, or had it with
another inode or a larger size, and if it had room for the listed lines. The same script then had the new lines within 3 s. This
was part of [the guard for unlike names](rotation-to-an-unlike-name-lost-rows.md), and went with it. It never helped while a larger or
compressed `app-17.csv` arrived between every listing and its reading: each is just what a copy would be.

**Test.** `test_a_rotated_log_is_taken_beside_a_busy_namesake` and `test_a_rotated_log_is_taken_while_larger_namesakes_arrive` in
`tests/tables/test_rotation.py`, which are expected to fail.

An independent check found that no namesake is needed: a plain file that is replaced four times a second while others arrive is not
taken either. With 12 busy logs beside it, jobs failed after about 30 s, and none of 14 refreshes succeeded. That was not traced.
