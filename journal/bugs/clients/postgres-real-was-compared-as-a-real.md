# A `real` equalled 0.1 in `IN` and `ANY`

**Found by** an independent test of the Postgres port.

**How it showed.** `r IN (SELECT 0.1)`, `r IN (0.1)` and `r = ANY(ARRAY[0.1])` were true, and `nullif(r, 1)` became a double.

**Cause.** Only plain comparisons widened a `real`, and `nullif` returned what it had widened.

**Fix.** The same widening serves subqueries, arrays and lists. A list of both constants and columns is refused.

**Test.** `tests/postgres/test_meaning.py`.
