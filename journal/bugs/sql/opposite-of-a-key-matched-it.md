# `IS NOT NULL` was taken from a key of grouping sets

**Found by:** The nested differential test, on new seeds.

**How it showed:** `GROUP BY ROLLUP (k, k IS NULL) HAVING k IS NOT NULL` lacked the rows of the level that has only `k`.

**Cause:** We read `k IS NOT NULL` as `NOT (k IS NULL)`, whose inner part matched the second key. That level makes it null.

**Fix:** Under grouping sets, the operand of `IS NOT NULL` or `NOT IN` is wrapped, if its opposite appears too.

**Test:** `tests/sql/test_nested.py`, with "a test of a key, beside its opposite as a key of grouping sets".
