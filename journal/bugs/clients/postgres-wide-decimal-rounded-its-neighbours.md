# A `CASE` or a union rounded a decimal beside one of 38 digits

**Found by** an independent test of clients.

**How it showed.** `sum(amt) UNION ALL sum(id)::numeric` gave 1 for 1.05. So did `CASE`, `coalesce`, `least`, arrays,
`VALUES`, `lag`, `IN (SELECT ...)`, `ANY` and the offset of a `RANGE`. A remainder became a float.

**Cause.** When decimals need over 38 digits between them, DuckDB gives up places, and every sum has 38. A rule mended
that only for constants. The seeded comparison had no wide decimal.

**Fix.** `places.py` casts the wide ones to the most places of any, after whatever other rule applies. An arm of a union
is wrapped and not edited, as its items may be its keys. A value that is too large for those places fails.

**Cost.** One more bind for each union or `IN (SELECT ...)` that may hold a decimal with places.

The merged key of a `FULL JOIN ... USING` has no expression to cast, so that join is refused if it would be rounded.

**Test.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
