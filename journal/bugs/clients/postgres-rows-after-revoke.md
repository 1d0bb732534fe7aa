# An open Postgres result went on after a revoke

**Found by:** An independent test of grants.

**How it showed:** 99,990 of 100,000 rows were sent 6 s after the revoke.

**Cause:** Access was checked only when a page of 16 MB was fetched.

**Fix:** Each later fetch asks the coordinator, which costs a call. While rows are written it is asked four times a
second, and a refusal closes the connection.

**Test:** The first two tests of `tests/postgres/test_portals.py`.
