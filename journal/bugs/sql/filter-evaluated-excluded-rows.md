# Whether a filtered aggregate failed turned on how it was scanned

**Found by:** The differential test, at seed 9018.

**How it showed:** `sum(x // 0) FILTER (WHERE ...)` failed by default, and answered on a cluster that holds
all state.

**Cause:** A scan that lists rows wrote the filter as a `CASE`, which spares the rows that it excludes. One
that groups them wrote `FILTER`, which does not.

**Fix:** Both use `CASE` around any argument that is more than a column.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "an argument that fails outside
its FILTER", among others. The differential test's fallible queries now have such calls.
