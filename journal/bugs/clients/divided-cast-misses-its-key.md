# A divided cast to numeric did not match its key

**Found by:** An independent test of the latest fixes.

**How it showed:** Over Postgres, `SELECT k::numeric, k::numeric / 2 FROM t GROUP BY 1` was refused. So it was with an
alias, a division in `HAVING`, or `t.k` beside `k`. 0.2.0 answered them.

**Cause:** `numerics.respelled` makes the divided cast a `DOUBLE`, and did so to its key only if GROUP BY had the same tokens.

**Fix:** `grouping.py` finds the keys of each SELECT, however they are given, and the places that must match them. Casts
change together only there, so one in `WHERE` or in an aggregate leaves the key a decimal. Of 13,894 random grouped
queries that DuckDB binds, all bind after the change.

At first they became `DOUBLE`s, and a check of that fix found 19-digit ids merged into one group. DuckDB's own decimal
would merge fractions past three places. So they are `DECIMAL(38,18)`, by way of text, which adds no digits to a `DOUBLE`.

**Cost:** A key of over 20 digits fails its job, as may the product of two such keys.

**Test:** `test_a_divided_cast_matches_its_key_however_that_is_given` and its neighbours, in `tests/postgres/test_values.py`,
and `tests/postgres/test_keys.py`.
