# A purged ENUM compared as text with one that was spelt out

**Found by:** An independent check of recent fixes.

**How it showed:** After a purge, `lv > 'mid'::ENUM('low', 'mid', 'high')` was false for `high`. So it was with that `ENUM`
in a view, as a table's stated type, or in a table that was made by a cast to it.

**Cause:** The column lists only its own values, and DuckDB compares two different `ENUM`s as text.

**Fix:** The column keeps a digest of its whole list. A job takes the digest of each `ENUM` that its query spells, or that
a visible column of its tables has, and gives a column the list that matches. The names come from the query or that other
table, so nothing erased is kept for this. An `ENUM` that only looks like the narrowed one stays apart, as it was before.

**Test:** `test_a_purged_upload_compares_with_an_enum_that_is_spelt_out` and the next two, in `tests/purge/test_categories.py`.
