# A correction of the same size failed every job

**Found by:** An independent test of tables' files. No release had it.

**How it showed:** `cp -p` put an older file of the same size over one on a worker's disk. Jobs that read it failed until
`remove_doubted`, with a message that it "may have been deleted".

**Cause:** Other bytes in the same inode, with no later modification time, were taken for damage, so that sound copies would be kept.
That rule also held for a file with no other copy, where it kept nothing.

**Tried:** To apply the rule only to a file that has another holder. The correction then counted, but so did a lone original that rots and
is then touched, in a fresh answer. A wrong answer is worse than a job that fails and names its remedy, so that was undone.

**Still open:** Only the advice changed, to "deleted or replaced". To tell the two apart, chunks must store their modification times.

**Tests:** `test_a_correction_that_keeps_its_size_and_an_older_time_counts`, an expected failure, and
`test_rot_and_then_a_chmod_is_not_taken_for_a_correction`, in `tests/repair/test_put_back.py`.
