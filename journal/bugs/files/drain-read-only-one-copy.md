# A drain read only one of the copies that stay

**Found by:** A review of the fix in drain-rested-on-an-unread-copy.md.

**How it showed:** A file that wanted two copies had three, and one that stayed had rotted. The third's worker drained
with status 0, and left one sound copy.

**Cause:** One sound copy ended the proof.

**Fix:** Each holder that stays, and answers, reads its copy. A rotten one is repaired before the worker leaves.

**Cost:** A drain has every other copy of its files read, each by its own worker.

**Test:** `test_a_drain_reads_every_copy_that_stays`, in `tests/repair/test_rotten_originals.py`.
