# A true row that equals the header was refused, with no way given to keep it

**Found by:** An independent test of this round's fixes of readers.

**How it showed:** `source,target` as an edge in a graph of words was refused, even with `header=True`.

**Cause:** Its bytes are those of two joined files, so `header=True` does not settle it. The message named no way to keep the row.

**Fix:** It is still refused. The message and the manual give the options that keep it: `header=False`, `skip` and `columns`.

**Test:** `test_a_row_that_equals_the_header_can_be_kept`, in `tests/tables/test_doubtful_rows.py`.
