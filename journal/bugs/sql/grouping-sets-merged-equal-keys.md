# Two aliases of one column were one key in grouping sets

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `GROUPING SETS ((a), (b))` showed both in each set.

**Cause:** Keys were told apart by their expressions alone.

**Fix:** Each key that a later one equals is set apart, with the item that it names.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "two aliases of one column in
grouping sets", among others.
