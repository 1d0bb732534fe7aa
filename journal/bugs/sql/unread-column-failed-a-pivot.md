# A column that nothing reads failed the PIVOT of a top N

**Found by:** A trial of the known issues.

**How it showed:** An unread `price::TINYINT`, or a division by zero, failed a query that DuckDB answers.

**Cause:** A `PIVOT` runs its source twice, so ties are broken by all its columns. Only casts of text were left out.

**Fix:** A column that may fail is sorted by under `TRY`. To leave it out would let the two runs take other rows.

**Cost:** None.

**Test:** `test_a_pivot_of_a_top_runs_no_column_that_it_does_not_read`, in `tests/sql/test_copies.py`.

**Beneath a join:** At first a column was tried only if it was made just beneath the sort. The tried copy now passes through
filters, joins, subqueries and `unnest`. See `test_an_unread_column_beneath_a_join_...` in `tests/sql/test_routes.py`.

**Beneath a grouping:** Groups are told apart by their keys, so their other columns take no part. See `test_nor_does_one_beneath_a_grouping`.

**Still open:** It is not tried in fragments, or beneath grouping sets, a union, a CTE or another sort. Nor is it
tried if it [reads a window or a subquery](pivot-of-a-share-failed.md).
