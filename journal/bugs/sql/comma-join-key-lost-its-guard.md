# The key of a comma join of small tables failed on rows that the query excluded

**Found by:** An independent comparison of generated queries before and after [such keys were moved into their joins](comma-join-of-small-tables-tried-all-pairs.md).

**How it showed:** `FROM t, n WHERE s IN (SELECT ...) AND s::INT + 1 = n.id` failed on text that the subquery excludes. So did a
cast that a third table or another key made safe. Of 300 such queries, 42 that had answered now failed.

**Cause:** The key was given only the conditions on its own table. Those were put in one `CASE`, where a cast among them had no guard itself.

**Fix:** A cast, a division or a logarithm becomes a key only if no subquery, join or condition across tables reads its side. A guard that may
fail is tried, and each part of an `AND` is guarded by itself. To put the key under `TRY` was rejected, as bad text would then drop rows in silence.

**Cost:** A comma join whose only key is such a cast, and which has one of those conditions, tries all pairs again.

**Test:** `test_a_comma_joins_cast_fails_on_no_row_that_another_condition_excludes`, in `tests/sql/test_routes.py`.
