# A made table's type listed another table's values

**Found by:** An independent test of uploads.

**How it showed:** A table was made from `a`, less the ids in `secret`. Its `ENUM` named the values of `secret.code`, and kept
them on disk after `secret` was purged.

**Cause:** It stored the `ENUM` that its job had pooled from all columns of the same categories.

**Fix:** A stored `ENUM` lists either all the declared categories or only its own column's values. A made table keeps
the whole list only if every part that its job had was whole. Its dictionaries and the note of the exported type held the
pooled list too, and are trimmed as a purge trims them.

**Test:** `test_a_made_table_lists_no_value_of_another_table`, in `tests/purge/test_categories.py`.
