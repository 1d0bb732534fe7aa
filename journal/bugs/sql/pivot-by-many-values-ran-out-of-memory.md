# A PIVOT of a lookup by 365 values ran out of memory

**Found by:** An independent test of clients and SQL.

**How it showed:** `PIVOT u ON day USING sum(id)` over an upload of 5,000 rows failed for want of memory.

**Cause:** Each column is an aggregate with a `FILTER`, and DuckDB's memory grows with the square of their number.

**Fix:** Past 64 in one SELECT, sums, counts, means, extremes, medians and the like take the condition in a `CASE`.
The others, such as `first`, to which a null is a value, [were fixed later](wide-pivots-took-each-measure-for-each-value.md). A `CASE` was tried for
`count(DISTINCT x)`, and is no better: DuckDB takes 7 s for 150 of them in either form.

**Test:** `test_a_pivot_of_a_lookup_has_no_filter_for_each_value` and
`test_a_pivot_of_many_columns_keeps_each_measure`, in `tests/sql/test_nested.py`.
