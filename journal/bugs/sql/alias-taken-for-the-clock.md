# An alias such as localtime was replaced by the clock

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `... AS localtime ORDER BY localtime` was not sorted, and `max(current_date)` of such a
column was today.

**Cause:** Only stored columns' names were spared, and those in every scope.

**Fix:** `sql/clock.py` follows each SELECT's scope, as DuckDB does.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "an alias that is a name of the
clock", among others.

The nested differential test later found the reverse. In HAVING, a name that is both an alias and a column but no key is
the clock to DuckDB, and was the alias to us. "a name of the clock in HAVING that is an alias" shows it.
