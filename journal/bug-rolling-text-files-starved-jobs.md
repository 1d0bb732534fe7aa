# A folder of rolling CSV files starved every job

**Found by:** An independent test of the known issues.

**How it showed:** No job ended while the folder gained and lost a file each second.

**Cause:** Each new text file had to lie still for 1.5 s, so each version had lost a file by its commit.

**Fix:** Once a source has kept losing files for 6 to 9 s, a survey that takes a loss does not wait for a file that was
heard to be renamed into place. Trusting a close too was undone: see bug-rolling-file-counted-in-part.md.
Taking the loss without the new file was rejected: after a compaction, that version would lack rows.

**Left:** Files that are written in place still starve jobs.
A network mount has no watch, so there the wait of 5 s still starves jobs.

**Test:** `tests/tables/test_rolling.py`.
