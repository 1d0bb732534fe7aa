# Under ROLLUP, an expression of an alias is taken for a key

**Found by:** The nested differential test, at seed 802008.

**How it showed:** `SELECT price AS p ... GROUP BY ROLLUP (1, price IS NULL) HAVING p IS NULL` lacks the total rows that DuckDB gives.

**Cause:** Not traced. It seems that `Scope.qualify_having` puts `price` in the place of `p`, so that the test matches the second key,
which is null in those rows. DuckDB tests the first key.

**Fix:** None has been tried.

**Test:** `test_an_expression_of_an_alias_is_not_the_key_that_it_spells`, in `tests/sql/test_nested.py`, which is expected to fail.
