# A purge made two scales one ENUM

**Found by:** An independent test of the latest fixes.

**How it showed:** With `p` of low, mid, high and `r` of low, medium, high, and neither middle value used, `p < r` changed
with a purge.

**Cause:** Both narrow to the same ENUM, and `categories.changes` told them apart only where a table is made.

**Fix:** Every job but a `DESCRIBE` tells them apart, by a mark: a last category that no row has. It is taken off an
answer's columns, where a data frame would have listed it.

**Cost:** Such a job reads a copy of the upload. `typeof`, `SUMMARIZE` and a `DESCRIBE` inside a query show the mark.

**Test:** `test_a_purge_keeps_two_scales_apart`, in `tests/purge/test_categories.py`.
