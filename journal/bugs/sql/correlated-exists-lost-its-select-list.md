# A correlated EXISTS lost a select list that made its rows

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `EXISTS (SELECT unnest(tags) ...)` over a large table was true for empty lists.

**Cause:** The select list was replaced by 1.

**Fix:** Items that unnest, or that are named elsewhere, are kept. Lists go beneath unnested only if all of them can,
as they are unnested in step. An aggregate of the inner rows within a further subquery is refused.

**Test:** `tests/sql/test_nested.py`, with "a correlated EXISTS of empty lists" and "an inner and an outer list
unnested in step".
