# A join to groups failed on those that HAVING drops

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `ON code::INT = id` failed on `'n/a'`, which `HAVING` had excluded.

**Cause:** The join was moved beneath the aggregation, for early answers.

**Fix:** Under a `HAVING` it moves only if its condition cannot fail.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "a join that would fail on
groups that HAVING drops", among others.
