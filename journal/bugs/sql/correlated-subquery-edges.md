# Correlated subqueries failed on some names, and lost an entropy of zero

**Found by:** An independent test of exact answers against DuckDB's. The nested differential test found the
third case.

**How it showed:** `entropy` of no rows was null. A lambda's parameter with a column's name gave a parser
error. An alias with the name of a stored column of another type gave a binder error. A share of a total of
rows was refused as a window.

**Cause:** The list of aggregates that are zero for no rows lacked it. Parameters passed for columns. Outer
names were tried only with the stored columns' types. Totals became windows whatever their source.

**Fix:** Each is mended where it lay.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "the entropy of no rows", "a
lambda's parameter with a column's name", among others.
