# Rewrites of unions and padded joins dropped what they did not know

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** Over a `UNION ALL` or `lookup LEFT JOIN table`: a window under `DISTINCT` counted groups, a
filtered distinct list gained a null, `any_value` lost its `ORDER BY`, a sorted view lost its order, a
constant passed for a position, a union was padded once for each arm, and `SELECT DISTINCT 'x'` of no rows
gave one. Keys that were spelled in two ways failed, or were taken for an alias. Such a join in a CTE was
refused.

**Cause:** Three rewrites each matched one feature of the syntax tree, and resolved names by their own rules.

**Fix:** A union or a padded join is now flattened as if it were one table (`sql/forks.py`), and the plan is
written out for each arm (`sql/regroup.py`). So there is one reading of a SELECT, and what the flattener does
not list is refused. A share of a total is split in the same way. Patching each rewrite was the other choice,
and would have left three readings of names.

**Cost:** A stage's text is now the plan's, and is less like the analyst's. A job that an earlier release
began starts those stages again.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "filtered distinct lists over a
union", "a padded join in a CTE", among others.
