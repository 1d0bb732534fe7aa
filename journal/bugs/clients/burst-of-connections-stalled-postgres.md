# 250 new connections stalled every long statement for a minute

**Found by:** An independent test at scale, with 600 tables. Each connection read one row of `pg_type`.

**Cause:** Any query of the catalog listed all columns of all tables, and built them row by row on the thread that reads long statements.

**Fix:** Tables are listed only for a query that names a view or macro which rests on them, as found from `catalog.sql` itself. Those are built by
column, on their own thread, six at once and two for each user. A cache by revision was not needed, and every write would have emptied it.

**Test:** `tests/postgres/test_listings.py`.
