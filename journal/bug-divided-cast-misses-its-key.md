# A divided cast to numeric no longer matches its key

**Found by:** An independent test of the latest fixes.

**How it showed:** Over Postgres, `SELECT k::numeric, k::numeric / 2 FROM t GROUP BY 1` is refused. 0.2.0 answered it.

**Cause:** `numerics.respelled` makes the divided cast a `DOUBLE`, and its key only if GROUP BY has the same tokens.

**Fix:** None has been tried.

**Test:** `test_a_divided_cast_matches_a_key_that_is_given_by_position`, which is expected to fail.
