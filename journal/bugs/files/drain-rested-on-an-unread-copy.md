# A drain rested on a copy that nobody had read

**Found by:** An independent test of the core, on real processes.

**How it showed:** A file had a damaged replica elsewhere. Its original's worker drained with status 0, and no sound copy
was left.

**Cause:** A copy counted unless it was known to be damaged. Only the removal of a spare replica read the others first.

**Fix:** A drain waits until, of each of its files, a copy that stays has been made or read since it began
(`coordinator/repair/vouching.py`). One that fails is repaired while the leaving worker still has the file.

**Cost:** A drain reads one copy of each file that it did not have to copy. An original of an upgraded table that has yet
to be hashed is still believed, as are replicas that are set aside.

**Test:** `test_a_drain_does_not_rest_on_a_copy_that_nobody_has_read`, in `tests/repair/test_rotten_originals.py`.
