# A top N by `QUALIFY` had other rows in each of its uses

**Found by** an independent check of the fixes of top Ns.

**How it showed.** With ties at the cut, two uses of one CTE over an upload differed, and the cells of its `PIVOT` summed to 0
for 7.

**Cause.** Ties go by the whole row, which was written as a star. DuckDB takes none in a `QUALIFY`, so that sort key was
dropped.

**Fix.** There the columns are named. Where a join repeats a name, they cannot be, and the ties stay as DuckDB leaves them.

**Tests.** The one for such a join is expected to fail, and follows
`test_ties_in_a_qualify_go_by_the_rows_values` in `tests/sql/test_copies.py`.

The case of a repeated name was fixed after 0.3.0: see [unsettled-ties.md](../../design/sql/unsettled-ties.md).
