# A purge left values in some uploads' buffers, and in an earlier release's `CREATE VIEW` jobs

**Found by** an independent reading of the purge's code, and shown by the tests below.

**How it showed.** An erased value stayed in a column that had a union, an interval or a null category anywhere in it.
And a job that 0.2.0 had recorded for a view over the table kept its SQL.

**Cause.** Such a column cannot go through Parquet, and was kept as it came. Such a job lists only the view.

**Fix.** The column is taken apart, and built again from the parts that its rows show. The job counts as being on every
table that its text has a name for.

**Tests.** `test_nor_does_a_column_that_parquet_cannot_hold` in `tests/purge/test_leftovers.py`, and the last of
`tests/purge/test_doomed.py`.
