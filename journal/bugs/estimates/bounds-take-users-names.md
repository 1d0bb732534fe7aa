# Bounds took the names of the query's own columns

**Found by:** An independent test of the clients.

**How it showed:** Beside `avg(price) AS price`, a query's own `price_low` was renamed, and that name gave the average's
bound.

**Cause:** Whichever name came second was numbered.

**Fix:** The bounds are numbered, for every format and for Postgres.

**Test:** `test_bounds_give_way_to_the_querys_own_names` in `tests/client/test_wholeness.py`.
