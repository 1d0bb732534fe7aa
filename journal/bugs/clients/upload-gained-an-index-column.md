# An uploaded frame gained a hidden column

**Found by:** An independent test of the clients.

**How it showed:** A pandas frame that had been sorted or filtered came with `__index_level_0__`. `NATURAL JOIN` joined on it, and
`DISTINCT *` kept duplicates.

**Cause:** Arrow keeps any index but a plain range.

**Fix:** An index with no name that only numbers the rows is dropped, as is one that repeats its column. One of dates or
texts is data, and is still kept, as are integers beside another level, unless they count from zero. An unnamed index
of years cannot be told from a filtered frame's row numbers, so it is dropped, as DuckDB drops it.

**Test:** `test_row_numbers_do_not_become_a_column`, in `tests/client/test_uploads.py`.
