# In grouping sets, an expression of an alias was taken for a key

**Found by:** The nested differential test, at seed 802008.

**How it showed:** `SELECT price AS p ... GROUP BY ROLLUP (1, price IS NULL) HAVING p IS NULL` lacked the total rows that DuckDB gives.
Later items, windows, `QUALIFY` and `ORDER BY` had the same fault, with any expression.

**Cause:** An alias gave way to its value before keys were looked for, so `p IS NULL` matched the second key, which is null in those
rows. DuckDB looks for keys in what is written, and only then opens an alias.

**Fix:** In grouping sets an alias's value has a mark around it, which `Cut.above` takes off once nothing around it has matched.

Random queries of this shape showed two neighbours, where a key by position has the value of a later key, as in `CUBE (1, price)`.
That item's alias now means the later key, and an `ORDER BY` that spells the item means the item, both as in DuckDB.

**Test:** `test_an_expression_of_an_alias_is_not_the_key_that_it_spells`, `test_an_alias_in_each_clause_over_grouping_sets`, and
the two cases of `tests/sql/nested.sql` that say "a later key".
