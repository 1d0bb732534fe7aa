# An upload with lists of nulls could not be purged

**Found by:** An independent check of recent fixes.

**How it showed:** `IndexError`, for lists of records with a field that was always `None`.

**Cause:** The purge cast each column to shed its metadata. Arrow's cast cuts a list's member of the null type to the list's own length.

**Fix:** No nested column is cast. `nesting.with_children` builds any container around new members.

**Test:** The two kinds of lists with nulls in `tests/purge/test_nested_types.py`.
