# Means were ranked by their whole part

**Found by** an independent test of the change that gave a compared mean Postgres's digits. No release had it.

**How it showed.** Over Postgres, `SELECT shop, avg(stars) ... ORDER BY 2 DESC LIMIT 1` in a subquery picked 4.2 over 4.8, if outer rows
were compared with that mean. A `DELETE` then took the wrong rows. `DISTINCT` and whole rows were wrong too.

**Cause.** A mean that is only compared with exact columns is cut to their places. "Only" was judged by the columns that name it, and
these read it by its place.

**Fix.** The rewrite lists what it handles. Every query that has the mean as a column may have a `LIMIT` and nothing else, no join may
have it as a key, and no whole row or nested star may occur. Otherwise it stays a float, whose uses are checked.

**Test.** `test_a_mean_that_is_also_read_by_its_place_keeps_its_fraction` in `tests/postgres/test_means.py`.
