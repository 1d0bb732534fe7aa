# A purge turned clean when its leftovers went out of sight

**Found by:** An independent test of the operator's tools. It did so when an original's worker went down, when an old worker returned after a
restore, and when a former synopsis store was not mounted.

**Cause:** The report was worked out from what could be seen at that moment.

**Fix:** See [the design](../../design/access/leftovers-of-a-purge.md).

**Test:** `tests/purge/test_folders.py` has each case.
