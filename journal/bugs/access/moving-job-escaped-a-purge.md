# A job that moved during a purge escaped it

**Found by** independent tests of purges and of access.

**It showed** as a job that published the erased row of a joined table after the purge had returned.

**Cause.** A purge deletes the jobs that were recorded before it began, and a move records a job again.

**Fix.** A job that a purge has yet to delete may not move. The move expects the fence, which a purge raises as it
begins, so none can begin between the check and the commit.

**Test.** `tests/purge/test_doomed.py`
