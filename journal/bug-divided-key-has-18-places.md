# A divided key has only 18 places

**Found by** an independent test of the latest fixes.

**How it showed.** Over Postgres, keys of `1e-20` and `2e-20` are one group, and NaN, `1e25` or a product of two keys fails.

**Cause.** A key `k::numeric` that is also divided is a `DECIMAL(38,18)`. A `DOUBLE` merged long ids, which are more common.

**Fix.** None has been tried.

**Test.** `test_those_that_differ_past_18_places_stay_apart` in `tests/postgres/test_keys.py`, which is expected to fail.
