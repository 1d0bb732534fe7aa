# A query got the exact answer of one with another subquery

**Found by:** An independent test of the fix to key samples' filters, which looked for the same mistake elsewhere.

**How it showed:** With default settings, a sum with `WHERE day > (SELECT DATE '2026-03-01' + min(k) FROM small)` was followed by one with another date.
The second gave the first's answer, as exact. Also, a filter listed values for a key that differed from its term only inside a subquery,
so a ready answer had the wrong first row. And `count(DISTINCT CASE WHEN kind IN (SELECT ...) THEN id END)` had no early answer.

**Cause:** `read_expressions` blanked each subquery. So any two were equal, and were printed alike in the key of kept partial results.

**Fix:** It keeps their text. Results of earlier releases are not reused, as `job.EDITION` has been raised since.

**Cost:** DuckDB prints each subquery once more when a plan's text is first read. It was not timed.

**Test:** `tests/e2e/test_unlike_subqueries.py`.
