# A wide PIVOT over a padded join passed the limit on compiling

**Found by:** A trial of the fix for PIVOTs that ran out of memory.

**How it showed:** `PIVOT (SELECT ... FROM lookup LEFT JOIN events ...) ON day USING sum(x)`, with 365 days, took over 20 s to compile.

**Cause:** The type of each sum was found by binding the whole FROM, which has a column for each of them.

**Fix:** Sums of bare columns are typed by one binding, and 365 sums of integers are answered in 11 s on a busy machine.
Floats, each of which is three terms of six parts, [were fixed later](wide-pivots-took-each-measure-for-each-value.md).

**Test:** `test_the_sums_of_a_wide_pivot_over_a_padded_join_are_typed_together`, in `tests/sql/test_nested.py`.
In `tests/stages/test_wide_pivots.py`, 120 floats must cost less than twice as much as 120 integers.
