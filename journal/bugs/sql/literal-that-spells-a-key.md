# In grouping sets, a literal that spells a constant key was not nulled

**Found by:** Random queries of aliases over grouping sets, compared with DuckDB.

**How it showed:** In `SELECT 2 AS p, k + 2 ... GROUP BY ROLLUP (k, 1)`, DuckDB takes the second `2` for the key too, so `k + 2` is null
in the set that has only `k`. We gave the sum there. The opposite happened too: with the key `2::INT`, an item `2`, a parameter or a
scalar subquery of that value was nulled, where DuckDB keeps it.

**Cause:** A constant key is kept as a cast, so that it cannot pass for a position. A literal did not match that, and the casts that
stand for other items, parameters and earlier stages' results did.

**Fix:** `sql/literals.py` finds such keys and what spells them while the tree is still as it was written, and puts each in a `CASE`
with the key's number. A parameter spells only itself, and a scalar subquery only one that is written alike.
A query with no literal, cast literal or scalar subquery among the keys of its grouping sets is not touched.

**Test:** `test_a_literal_that_spells_a_key_of_grouping_sets_is_that_key`, `test_only_what_is_written_alike_spells_a_constant_key` and
`test_a_parameter_spells_only_itself`, in `tests/sql/test_nested.py`.
