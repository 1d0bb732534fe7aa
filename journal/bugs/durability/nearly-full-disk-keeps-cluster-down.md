# One nearly full disk kept all three coordinators down

**Found by:** A second independent test of the operator's tools.

**How it showed:** One with under 256 MB free had refused its copy of an upload. After a full stop it never
started, and another waited for it.

**Cause:** It had to copy every blob that it lacked, and refused large ones to keep its reserve. It was still
chosen to start.

**Fix:** Only blobs that have no majority without it hold up its start, and those may use the reserve. If even
they fail, it says that it is failing, and gives way unless its log is the best.

**Test:** `tests/blobs/test_room.py`.
