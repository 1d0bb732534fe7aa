# A USING's column was replaced by a stage's value

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `t JOIN dim USING (k), (SELECT max(k) k FROM u) WHERE k < 5` compared the maximum.

**Cause:** A stage of one row is written into WHERE for each of its names. But a USING's column wins over all others
of its name.

**Fix:** A bare name that any join of that FROM merges is left alone.

**Test:** `tests/sql/test_nested.py`, with "the column of a USING beside a stage of one row".
