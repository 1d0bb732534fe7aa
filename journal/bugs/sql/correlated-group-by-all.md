# GROUP BY ALL in a correlated subquery read the outer table

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `uid IN (SELECT uid FROM u WHERE u.k = o.k GROUP BY ALL)` counted 48,000 rows for 13,093.

**Cause:** It passed for an aggregate, so its FROM gave way to a stage that had no `uid`, and the name then meant the
outer table's.

**Fix:** With no aggregate, it is treated as DISTINCT is, and keeps its `GROUP BY ALL`. One with both keys and
aggregates, or with an aggregate only in its ORDER BY, is refused, as a written-out GROUP BY is.

**Test:** `tests/sql/test_nested.py`, with "a correlated IN with GROUP BY ALL", and the refusals.
