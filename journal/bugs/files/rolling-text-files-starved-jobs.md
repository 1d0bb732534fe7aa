# A folder of rolling CSV files starved every job

**Found by:** An independent test of the known issues.

**How it showed:** No job ended while the folder gained and lost a file each second.

**Cause:** Each new text file had to lie still for 1.5 s, so each version had lost a file by its commit.

**Tried, and undone:** Not waiting for a file that was closed or renamed. See rolling-file-counted-in-part.md.
Taking the loss without the new file was rejected: after a compaction, that version would lack rows.

**Fix:** Once jobs have met losses in two versions, the coordinator has every worker hold the table's oldest files open.
The files that the next version loses are among them. A job that has lost files twice has its own version held until it
ends. Scans, fragments and lookups all read what is held. After three losses, objects and files on network mounts are
copied, since holding those open keeps nothing. Network mounts were tested only with a stand-in.

**Cost:** With a text file rolling each second, a job can take 13 s, as it waits for new versions. A deleted file keeps
its room for 10 s after it was last wanted. Each worker may download 512 MB.

A job still starved if over 4,096 files, or 512 MB of objects, went: see held-files-had-a-fixed-cap.md.

**Test:** `tests/tables/test_rolling.py` and `tests/tables/test_holding.py`.
