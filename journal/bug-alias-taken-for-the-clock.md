# An alias such as localtime was replaced by the clock

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `... AS localtime ORDER BY localtime` was not sorted, and `max(current_date)` of such a
column was today.

**Cause:** Only stored columns' names were spared, and those in every scope.

**Fix:** `sql/clock.py` follows each SELECT's scope, as DuckDB does.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "an alias that is a name of the
clock", among others.
