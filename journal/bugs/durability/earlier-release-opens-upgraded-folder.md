# An earlier release opened an upgraded folder, and swept it

**Found by:** An independent test of the operator's tools.

**How it showed:** The old program started, did not know that roots name parts, and deleted them.

**Cause:** The manual said that the folder became format 2, but the code still wrote 1.

**Fix:** It writes 2, in place, so that the lock holds and a power cut cannot leave a file that looks new. All
three earlier releases refuse that.

**Test:** `test_a_folder_takes_a_format_that_earlier_releases_refuse`, in `tests/cluster/test_folders.py`.
