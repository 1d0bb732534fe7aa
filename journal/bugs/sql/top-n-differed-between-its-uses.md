# A top N with ties had other rows in a later stage

**Found by:** An independent test of SQL.

**How it showed:** `top JOIN f USING (d)` lost rows, where `f` aggregated a large table `WHERE d IN (SELECT d FROM top)`.

**Cause:** Ties go by the columns that are read. They were broken in the copy that a stage takes, which read fewer than the rest
of the query.

**Fix:** `sql/reused.py` breaks the ties of a shared CTE in place, after the stage that leaves it with no large table. To do so
only when that CTE is cut up was tried, and misses one whose source was taken out through another use.

**Test:** `test_a_top_has_the_same_rows_in_a_later_stage`, in `tests/sql/test_copies.py`.

An independent check found that picks which named a top N by `row_number` made all its groups a stage's result. The copies now share
the outermost subquery that holds the ties (`test_picks_that_name_a_numbered_top_keep_only_its_rows`).
