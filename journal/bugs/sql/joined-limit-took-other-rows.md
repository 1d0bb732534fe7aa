# An unordered LIMIT of a join to a lookup kept other rows once it was large

**Found by:** A reading of [an earlier fix](large-copy-took-other-rows.md). An independent test repeated it on a
cluster.

**How it showed:** `FROM t JOIN tags USING (slot) LIMIT 70001` gave some rows alone, and others inside a query that it
made outgrow its stages. Its rows were not in the order of the files. Outer, cross and range joins did the same.

**Cause:** A stage numbered its rows after the join. DuckDB gives a batch's first matches, then its second ones, and so
on. Fragments number the table's rows before the join.

**Fix:** A stage numbers the table's rows too, and sorts by that number and then by the values. A first pass finds how
many of a chunk's rows fill the limit, so that no more are sorted.

**Cost:** Such a query takes one more pass and a sort, and its filter skips no row groups within a chunk.

**Test:** `tests/sql/test_joined_limits.py`.

Rows that are joined to unnested lists needed [a further fix](limit-ended-within-a-rows-items.md).
