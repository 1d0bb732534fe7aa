# A drop while a purge waited forgot the erased file

**Found by:** an independent test of the operator's tools.

**How it showed:** The table was dropped before an absent worker returned. The purge ended clean, and the file counted
in a later table.

**Cause:** The purge's repeat wrote no history once its table had ended.

**Fix:** The repeat erases the unseen files that it does not find at the old source. Those that may live only as
replicas stay, and are named.

**Test:** `tests/purge/test_all_bytes.py`.
