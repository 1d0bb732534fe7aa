# Exact approx functions and settled choices held only over a large table's rows

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** Over an upload, a second small table or a stage's groups, `approx_count_distinct` gave
4,902 for 5,000, graded exact. `any_value`, `mode`, `list` and `string_agg` made other choices than the
manual's.

**Cause:** Those SELECTs went to DuckDB as they were written.

**Fix:** `sql/choices.py` rewrites them to ask for the manual's answer, as the query is taken in.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "an approximate count over a
lookup", "open choices over an upload", among others.
