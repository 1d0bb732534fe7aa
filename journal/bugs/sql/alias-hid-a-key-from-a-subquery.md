# An alias such as `k0` gave a correlated subquery the wrong value

**Found by:** An independent test of clients and SQL saw the failure. The wrong answer showed while that was reproduced.

**How it showed:** `SELECT k AS k0, (SELECT ... WHERE t.k = k0) FROM events GROUP BY k` failed to bind. With another key before
it, the subquery could get that key's value instead.

**Cause:** A subquery gets its outer names from a SELECT of one row, which gave them as aliases. Over groups the values are
`k0`, `a0` and so on, which those aliases hid.

**Fix:** The names are given outside that SELECT, as `_outer(k0, x)`.

**Test:** `test_a_subquery_uses_an_alias_that_is_one_of_our_own_names`, in `tests/sql/test_nested.py`.
