# A purge left erased files held

**Found by:** An independent test of the holding of rolling tables' files, on real processes.

**How it showed:** A purge returned clean while the worker still had 13 deleted files open. They went 25 s later. Files
from S3 or a network mount are held in the same way, as nameless copies on the worker's disk.

**Cause:** Only time ended a hold, and the purged version was asked for until its race ran out.

**Fix:** A worker lets go of all that it holds, in the last step of its cleaning. An erased file cannot be held again.

**Cost:** A job on another rolling table may move once more for each purge.

**Test:** `test_a_purge_leaves_no_erased_file_held`, in `tests/tables/test_holding.py`.
