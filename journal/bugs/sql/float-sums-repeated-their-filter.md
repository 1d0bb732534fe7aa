# A PIVOT of floats over a lookup ran out of memory

**Found by:** An independent test of clients and SQL.

**How it showed:** `PIVOT u ON week USING sum(x)`, with 52 weeks and an upload of 5,000 rows, failed for want of memory.

**Cause:** An exact sum of floats is six sums of parts, and each had a copy of the `FILTER`. DuckDB's memory grows with the square of
the number of filtered aggregates.

**Fix:** The parts take the condition in a `CASE`.

**Test:** `test_the_parts_of_a_sum_of_floats_do_not_repeat_its_filter`, in `tests/sql/test_nested.py`.
