# A drain could not hand over replicas that were set aside

Found by a review of the care of last copies.

**How it showed.** After a drop, each drain of a worker with that table's last copies failed, and named them.

**Cause.** The repair copied only the files that a table had.

**Fix.** `draining.set_aside` gives it those too. A copy keeps its label and its age, so that the same tables take it
back and the same purges reach it.

**Cost.** No table says how many copies such a file needs, so it gets at least two. One with no label is still only
named.

**Test.** `tests/repair/test_hand_overs.py`.
