# JSON that was sought among a stage's values failed the job

**Found by:** An independent test of the core.

**How it showed:** `payload->'a' IN (SELECT name FROM large)` failed with "Malformed JSON", where DuckDB compares the texts.

**Cause:** A short result is written into the next stage as a list. DuckDB casts a list's items and JSON to one type, but compares JSON
with a subquery's values as text. Casting the items does not help. Of 24 values of many types that were tried on the left, only JSON differed.

**Fix:** The result stays a lookup if the left side is JSON, or if its type cannot be told from the `FROM` alone.

**Cost:** An `IN` whose left side is an alias, or an outer query's column, no longer prunes by a stage's short list. That was not timed.

**Test:** The cases of `tests/sql/nested.sql` that say "among a stage's".
