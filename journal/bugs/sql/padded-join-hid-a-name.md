# The large side of a padded join hid a name of the other

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `lookup LEFT JOIN table` lost its unmatched rows if the ON named an earlier USING's column that the
table had too, or if the lookup's alias was a struct column of the table.

**Cause:** Unmatched rows are found by moving the ON into an EXISTS, where the large table's names come first.

**Fix:** Each name that would be hidden is read outside the EXISTS, under a name of our own.

**Test:** `tests/sql/test_nested.py`, with "a padded join on the column of an earlier USING" and "a padded join whose
lookup is named like a struct column".
