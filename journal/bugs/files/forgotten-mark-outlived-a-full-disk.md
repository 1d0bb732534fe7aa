# A forgotten mark outlived a full disk

**Symptom:** None was seen on a cluster. A witness that was told to forget a deletion, as the file lived on elsewhere, swore to it again after a restart. A restored or pinned table could take that for the file's end.

**Cause:** The record is rewritten to drop a mark, and a full disk left the old one. The test of a full disk had gone with the earlier design.

**Fix:** The old record is deleted first. With no record, a file that goes is only in doubt.

**Test:** `tests/repair/test_records.py`.
