# In grouping sets, a literal that spells a constant key is not nulled

**Found by:** Random queries of aliases over grouping sets, compared with DuckDB.

**How it showed:** In `SELECT 2 AS p, k + 2 ... GROUP BY ROLLUP (k, 1)`, DuckDB takes the second `2` for the key too, so `k + 2` is null
in the set that has only `k`. We give the sum there.

**Cause:** A constant key is kept as a cast, so that it cannot pass for a position, and a literal in an expression does not match that.

**Fix:** None has been tried. `Cut.above` could match such literals, but it cannot tell the query's from those that rewrites add.

**Test:** `test_a_literal_that_spells_a_key_of_grouping_sets_is_that_key`, in `tests/sql/test_nested.py`, which is expected to fail.
