# A query of an uncommitted table was open to all

**Found by** an independent test of access.

**How it showed.** Another user downloaded its rows, even after a drop and a purge.

**Cause.** The table was a CTE of an ordinary job, which had only its sources' guards.

**Fix.** The coordinator resolves the name to an entry with a private guard, which also shows the guards of its sources
and carries their origins.

**Cost.** None.

**Tests.** `test_nobody_else_reads_a_query_of_what_is_uncommitted` in `tests/postgres/test_holding.py`.
