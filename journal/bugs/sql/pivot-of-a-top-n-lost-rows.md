# A PIVOT of a top N with ties had the columns of other rows

**Found by:** An independent test of SQL.

**How it showed:** `PIVOT top ON d USING count(*)`, with no list of values, had empty columns and lost rows.

**Cause:** The values and the cells each made their own top N. The query of the values ran before any tie was broken. Or each was
a stage, and one broke the ties by keys and the other by values.

**Fix:** The ties in the rows of a PIVOT are broken before its values are sought, and a `LIMIT` in them is run once. **Still
open** for a top N by a window directly over the groups of one large table, with a measure such as `first`. To run that once, all
those groups would have to fit in a lookup. Add the key to the `ORDER BY` of the window, or list the values.
To break the window's ties in place was tried, and a plan cannot hold the whole row as a sort key.

**Test:** `test_a_top_has_the_same_rows_where_a_pivot_finds_its_values`, in `tests/sql/test_copies.py`. Its case of `row_number`
is expected to fail.

An independent check found that such a `PIVOT` then ran columns that nothing reads, so that a bad cast in one failed the job. Over lookups
a `PIVOT` with a `GROUP BY` now reads only what it names. Over groups this is open, as the `LIMIT` is a whole stage
(`test_a_pivot_of_a_top_runs_no_column_that_it_does_not_read`). A `SELECT *` top N of an upload that is used twice fails so too, and was not traced.

The case of a window was fixed after 0.3.0: see [unsettled-ties.md](../../design/sql/unsettled-ties.md).
