# A correction of the same size failed every job

**Found by:** An independent test of tables' files. No release had it.

**How it showed:** `cp -p` put an older file of the same size over one on a worker's disk. Jobs that read it failed until
`remove_doubted`, with a message that it "may have been deleted".

**Cause:** Other bytes in the same inode, with no later modification time, were taken for damage, so that sound copies would be kept.
That rule also held for a file with no other copy, where it kept nothing.

**Fix:** The rule holds only if the file has another holder, present or not. Jobs then read that copy, and the table is stale until
`accept`. The advice now says "deleted or replaced".

**Cost:** A lone original that rots and is then touched is taken as rewritten, as on shared storage. Its stamps are just those of the
correction.

**Test:** `test_a_correction_that_keeps_its_size_and_an_older_time_counts`, in `tests/repair/test_put_back.py`.
