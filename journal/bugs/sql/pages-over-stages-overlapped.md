# Pages by OFFSET over a union repeated and skipped rows

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** Six pages of 20 tied groups held 82 different ones. Under `LIMIT` alone, pages overlapped
too.

**Cause:** The query over the stages' results broke no ties, and a listing's rows were sorted by value unless
the stage's top had an `ORDER BY`.

**Fix:** `sql/ties.py` appends the keys or values to each sort that DuckDB runs. A stage that is limited, or
sorted at any depth, keeps its order.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "tied groups of a union", "a
page of a union's rows", among others.
