# A forgotten worker's deletion did not count if it returned between a drop and an add

**Found by:** A review of the fix in forgotten-worker-after-a-drop.md.

**How it showed:** The new table took the deleted file back from its replica, and its answers were fresh.

**Cause:** Only a table judged a forgotten worker's return, and the new one saw no return.

**Fix:** Before any replica is taken back, each forgotten worker that is connected is asked about its originals
(`reclaiming._with_returned`). The rule is that of a table. If the worker still has one of its files, the missing ones
were deleted. If it has none, it may only have been cleared, so they are taken back in doubt. A new disk deletes nothing.

**Test:** The two tests with `between_a_drop_and_an_add` in their names, in `tests/repair/test_forgetting.py`.
