# An upload's ordered categories were sorted as text

**Found by:** An independent test of the clients.

**How it showed:** `max(tier)` of low, medium and high was `medium`. pandas, and DuckDB over the frame, say `high`.

**Cause:** DuckDB reads an Arrow dictionary as text, whether or not it is ordered.

**Fix:** The coordinator notes such a column as an `ENUM`. That lists only the values that some row has, so it shows
nothing that a filter took out, and outlives a purge. Categories inside lists or structs stay text, as do those of an
upload by an earlier release.

**Test:** `test_ordered_categories_keep_their_order`, in `tests/client/test_uploads.py`.
