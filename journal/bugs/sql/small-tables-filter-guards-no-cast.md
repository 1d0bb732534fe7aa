# Over small tables, a subquery's filter did not guard its cast

**Found by:** The differential test, with `--writer forms --routes --seed 15570022`, and then on a cluster.

**How it showed:** `FROM (SELECT s::INT AS n FROM t WHERE ascii(s) - 49 IN (0, 1)) WHERE n IS NULL` failed on an excluded
row if it was run whole, over small tables. Over a large table it answered. DuckDB with its optimizer fails too.

**Cause:** A tree that is run as written is printed with no guards. DuckDB merges the filters, and tries the cast first.

**Fix:** `with_filters_guarded` merges the two filters, and puts each upper condition that may fail on usual values in a `CASE` of the
lower ones. Over a join that may need the condition as its key, each side of a comparison is guarded by itself.

DuckDB also takes a test down through a join, a union, a grouping or a sort. So `with_values_guarded` puts the guard in the
cast's own column as well. Only the lowest such columns get one, or a chain of CTEs would double the test at each step.

**Cost:** Over small tables, such a filter is evaluated twice.

**Test:** `test_a_subquerys_filter_guards_its_casts_from_a_filter_above` and `..._across_a_join_too`, in `tests/sql/test_routes.py`.
