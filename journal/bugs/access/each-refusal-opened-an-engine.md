# Each refused query opened an engine in a planner

**Found by:** An independent test of the fix for mistyped queries in the audit log.

**How it showed:** 24 clients that sent denied queries got about 50 refusals a second in all, and kept a planner busy.

**Cause:** To learn whether a refused text parses, each check opened DuckDB. That took 45 ms, and the parse 0.6 ms.

**Fix:** An executor keeps one engine for these checks. Thirty refusals in turn take 0.6 s, down from 1.6 s.

**Test:** `test_refused_texts_share_one_parser`, in `tests/purge/test_named_by_values.py`.
