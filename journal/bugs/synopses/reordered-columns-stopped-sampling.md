# Samples could not be merged once a table's columns had moved

**Found by:** An independent test of the clients.

**How it showed:** After the last file of an old order of columns was deleted, `wait()` raised "Schema at index 1 was different" for good.

**Cause:** A pack was rewritten for a merge only if a column was new or had another type. One with moved or extra columns was left as it was.

**Fix:** A pack is rewritten unless it has exactly the table's columns, in order.

**Test:** `test_packs_are_merged_after_columns_have_moved_or_gone` in `tests/samples/test_build.py`.
