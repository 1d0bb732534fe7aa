# A CTE had other rows inside a sum of floats or a pick

**Found by:** An independent test of SQL.

**How it showed:** `sum(s) FILTER (s = (SELECT max(s) FROM c))` was null where `s` was itself a sum of floats. A top N with ties,
an `any_value` and a `mode` differed there too.

**Cause:** An exact sum and a pick copy their arguments. The outer query was rewritten first, and then only the originals of its
subqueries.

**Fix:** Queries within expressions are rewritten first, from the inside out. The others keep their order, as a parent binds its
FROM faster before the sums in it are spelt out. A top N of a large table is settled later than a pick copies it, so the copies
share it.

**Test:** `test_a_sum_of_floats_in_anothers_filter_is_exact_too`,
`test_a_top_in_the_filter_of_a_sum_of_floats_has_the_same_rows`, `test_a_choice_in_the_filter_of_a_pick_is_the_same` and
`test_a_top_has_the_same_rows_in_picks_of_one_row`, in `tests/sql/test_copies.py`.
