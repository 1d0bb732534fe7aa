# A made table's column took the order of another scale

**Found by:** An independent test of uploads.

**How it showed:** Purges left two scales as `ENUM('low', 'high')`. In a table made from both, one column compared as text with its source.

**Cause:** Only its type tells whose categories a query's column has, and the two types were the same.

**Fix:** In a job that makes a table, such a part gets one more category, a mark with its digest. No row has it, so the table does not
keep it. So does a part with no category, which would otherwise be text.

**Test:** `test_a_made_table_keeps_apart_scales_that_look_alike`, in `tests/purge/test_categories.py`.
