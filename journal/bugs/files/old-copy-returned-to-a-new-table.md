# An old copy undid a correction in a table that had been added again

Found by an independent test on real processes.

**How it showed.** A file was corrected while one holder was down. The table was added again, the other holder drained,
and the first returned. Fresh answers had the old rows.

**Cause.** Only the earlier table knew that the copy was old.

**Fix.** A replica's label keeps the time at which its file was written. An earlier copy on a worker that the table has
never listed is outdated.

An independent model then found a table that stayed stale: a copy of a replica lacked that time, so it passed for later
than a rewrite. It now takes the time from its source.

**Cost.** This compares two machines' clocks. If the newcomer's is behind, the table is stale until its file is written
again.

**Test.** `tests/repair/test_old_disks.py`.
