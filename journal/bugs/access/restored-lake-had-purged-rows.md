# A lake's RESTORE brought back a purged row

**Found by:** an independent test of the operator's tools.

**How it showed:** A row was deleted by a deletion vector, and the table purged. After a restore of the lake it was in a
fresh answer.

**Cause:** The data file never left, so nothing was recorded.

**Fix:** A purge records the positions of each file's deleted rows, and a file that has one of them again is left out. A
digest of the vector would miss a restore that is followed by another delete.

**Test:** `tests/purge/test_all_bytes.py`.
