# A union was sorted by an earlier arm's expression, not a later arm's name

**Found by:** An independent test of clients and SQL.

**How it showed:** `SELECT a AS src, b AS dst FROM edges UNION ALL SELECT b, a FROM edges ORDER BY a LIMIT 3` was sorted by its first
column, and in DuckDB by its second, so other rows came.

**Cause:** Each arm's names and then its expressions were tried before the next arm's names.

**Fix:** `sort_by_position` follows DuckDB's binder. Every arm's names come first. Then come expressions, with or without their
tables' names, in the least nested arms first. If one key is an expression that no arm shows, all keys are over the result's columns.
About 1,400 random unions of such shapes then agreed with DuckDB.

**Test:** `test_a_union_is_sorted_by_any_arms_name_before_any_arms_expression`, in `tests/sql/test_nested.py`.
