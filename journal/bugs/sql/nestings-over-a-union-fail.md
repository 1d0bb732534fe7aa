# Three nestings over a union failed

**Found by:** The nested differential test, at seeds 750104, 750119 and 750107.

**How it showed:** DuckDB answered these, and we gave one of its errors. The union was the cause of none.

1. `HAVING` named the alias of a share, whose subquery read a CTE that had a subquery.
2. A correlated `SELECT count(*)` used an outer column called `count_star()`. See [its own entry](name-of-an-item-hid-a-column.md).
3. A NATURAL join compared text with a column of numbers that had only nulls.

**Cause:** In the first, DuckDB checks that a scalar subquery has one row, unless it is a total. Within another subquery it takes
that check for a side effect, and then refuses the alias, or a window that is sorted by it. Inlining a CTE, or putting a stage's
result in the place of a total, made such a nesting.

In the third, DuckDB fails on the same cast. Only the test's DuckDB, whose optimizer is off, never came to it.

**Fix:** Where DuckDB would refuse the rewritten query for that reason, `sql/scalars.py` turns the inner subquery into a total that
counts its own rows. A second row still fails the job, with DuckDB's words inside a conversion error.

For the third the product is unchanged. The test accepts a failure only if DuckDB, with its optimizer, fails on a cast
between the same types. Which row it meets first may differ, as at seed 802003.

**Test:** `test_a_subquery_of_a_cte_that_has_one_is_no_side_effect`, `test_a_join_of_text_to_numbers_fails_as_in_duckdb` and "the alias of a
share of a sorted union that has a subquery", in `tests/sql/test_nested.py`.
