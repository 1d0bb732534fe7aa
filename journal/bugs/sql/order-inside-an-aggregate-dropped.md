# A quantile ignored DESC, and first(DISTINCT) a sorted subquery

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `quantile_disc(x, 0.1 ORDER BY x DESC)` counted from the bottom. `first(DISTINCT price)` of
rows sorted by falling price gave 0 for 99.

**Cause:** A quantile's sort keys were dropped, and calls with `DISTINCT` were not among those that take a
subquery's order.

**Fix:** A discrete quantile ranks by the reversed sort key, and a continuous one mirrors its share. That
would round a decimal or a time the other way, so those are refused.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "quantiles from the top", "the
first distinct value of sorted rows", among others.
