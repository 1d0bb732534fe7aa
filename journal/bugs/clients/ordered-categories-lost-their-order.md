# An upload's ordered categories were sorted as text

**Found by:** An independent test of the clients.

**How it showed:** `max(tier)` of low, medium and high was `medium`. pandas, and DuckDB over the frame, say `high`.

**Cause:** DuckDB reads an Arrow dictionary as text, whether or not it is ordered.

**Fix:** The coordinator notes such a column as an `ENUM`. A first fix listed only the values that some row had, so two
columns of one category got different types, and compared as text. It lists them all, and a purge leaves out those that the
column lacks. See also `purge-changed-the-order-of-categories.md`. An upload's categories inside lists or structs stay text.

**Test:** `test_ordered_categories_keep_their_order`, in `tests/client/test_uploads.py`.
