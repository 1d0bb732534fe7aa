# A purge erased a good file that moved between absent workers

**Found by:** an independent test of the operator's tools.

**How it showed:** The file's old worker returned first. The file was then left out on its new one.

**Cause:** The purge's repeat erased it while another disk was unlisted.

**Fix:** A repeat still deletes all that was derived, but records files as erased only once no worker is unlisted.

**Test:** `tests/purge/test_all_bytes.py`.
