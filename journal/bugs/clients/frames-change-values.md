# Frames rounded nested ids, and raised errors that were not Foresum's

**Found by:** An independent test of the clients.

**How it showed:** `list(user_id)` with one null gave doubles. An infinite date raised `OverflowError`, and an infinite
timestamp became the year 294247.

**Cause:** Only top-level integers were guarded, and nothing looked for infinities.

**Fix:** Nested integers with nulls stay integers. What a library cannot hold raises `TableError`, which names the
column.

**Test:** `tests/client/test_values.py`.
