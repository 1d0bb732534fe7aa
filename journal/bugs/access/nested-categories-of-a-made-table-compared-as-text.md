# A made table's categories in a list compared as text

**Found by:** An independent test of uploads.

**How it showed:** A table was made with `list(lv)`. After a purge of another upload, `lv > levels[1]` gave no row for one.

**Cause:** Only a column whose whole type was the `ENUM` noted its part of the categories.

**Fix:** The note holds the column's type in pieces, with a part for each `ENUM` at any depth. A purge narrows those too.

**Test:** `test_nested_categories_of_a_made_table_keep_their_order`, in `tests/purge/test_categories.py`.
