# first_value with IGNORE NULLS lost a row's peers

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** Over groups it gave nulls where a peer had a value.

**Cause:** The keys were added to the window's sort to settle ties, which shrank its default frame.

**Fix:** Such a window is left as it is, and is given the groups in order.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "the first value that is not
null among peers", among others.
