# Only one of the `COLUMNS` in the filter of a sum of floats counted

**Found by:** An independent test of SQL.

**How it showed:** `sum(x) FILTER (COLUMNS(['k', 'y']) > 1)` over an upload summed too many rows. No release had this.

**Cause:** The parts of an exact sum take the condition in a `CASE`. There DuckDB makes an item for each column, while in a
`FILTER` all must pass.

**Fix:** Such a sum keeps its `FILTER`, and is taken from a list of its values. `sql/filters.py` already leaves these calls alone.

**Test:** `test_each_of_the_columns_in_a_filter_must_pass`, in `tests/sql/test_copies.py`.
