# Over Postgres, a table was made from a stale one with no warning

**Found by:** An independent test of statements under faults.

**How it showed:** As the title says.

**Cause:** Only queries passed on their snapshot's warnings.

**Fix:** Statements do too.

**Test:** The last test of `tests/postgres/test_portals.py`.
