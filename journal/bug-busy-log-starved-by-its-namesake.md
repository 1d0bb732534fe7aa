# A busy log is starved by its namesake

**Found by** an independent test of the latest fixes.

**How it showed.** With `app.csv` and `app-error.csv` busy, in a folder that gains ten files a second, a rotated `app.csv` was not taken in 80 s. Answers said that they were stale.

**Cause.** Any newer file that began with the stem was taken for a rotated copy, if the folder had changed. Without it, a rotation lost rows from fresh answers.

**Fix.** The worker only names the files that may be copies. One counts if the listing lacks it, or has it with another inode or
a larger size, and if it has room for the listed lines. The same script then had the new lines within 3 s of the rotation.

**What is left.** A rotated log still waits while a new file such as `app-17.csv`, larger than it or compressed, arrives between
every listing and its reading. Each is just what a copy would be.

**Test.** `test_a_rotated_log_is_taken_beside_a_busy_namesake` in `tests/tables/test_rotation.py`.
`test_a_rotated_log_is_taken_while_larger_namesakes_arrive` shows what is left, and is expected to fail.
