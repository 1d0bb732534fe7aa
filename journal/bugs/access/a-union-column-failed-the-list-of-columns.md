# A made table with a `UNION` failed the list of columns

**Found by:** The test of another fix.

**How it showed:** Every query of `information_schema.columns` failed, for whoever could read that table.

**Cause:** Arrow's `empty_table` cannot make a union's array.

**Fix:** The types are taken from a table of no batches.

**Test:** `test_a_made_table_lists_no_value_of_another_table`, in `tests/purge/test_categories.py`.
