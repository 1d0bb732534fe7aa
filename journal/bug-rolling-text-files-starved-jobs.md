# A folder of rolling CSV files starved every job

**Found by:** An independent test of the known issues.

**How it showed:** No job ended while the folder gained and lost a file each second.

**Cause:** Each new text file had to lie still for 1.5 s, so each version had lost a file by its commit.

**Fix:** A survey that takes a loss does not wait for a file that was heard to be renamed into place. Nor for one that
was written and closed once, if the source has kept losing files for 9 s and no closed file was added to meanwhile.
Taking the loss without the new file was rejected: after a compaction, that version would lack rows.

**Cost:** In such a rolling folder, the first part of a file that its writer closes and opens again can count for a
moment. That is a state that the files had. A network mount has no watch, so there the wait of 5 s still starves jobs.

**Test:** `tests/tables/test_rolling.py`.
