# An earlier stage's time was rounded, where the rows' were cut

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `ts::TIMESTAMP = (SELECT max(ts) ...)::TIMESTAMP` matched no row of nanoseconds.

**Cause:** Nanoseconds were cut in each stage, after its constants were written, and an operand with no column
passed for a coarse one. So did an alias with a coarse column's name.

**Fix:** They are cut once, as the query is taken in. Constants and aliases count.

**Test:** `test_nanoseconds_are_cut_off_an_earlier_result_too`, in `tests/sql/test_nested.py`.
