# Ready answers took an unknown value for null

**Found by** an independent test of shortcuts and error bounds. A random test of expressions, and reading the rules
beside it, found the last three cases.

**How it showed.** `HAVING max(day) >= …` was ready with no rows, as were `max(n) % 2 = 0` and `0 / 0 > 0.5`. `sum(x) /
(max(day) - min(day))` had bounds of no width. So had a `CASE` on `max(n) // 2 = 3`, and a `coalesce` of a `TRY_CAST`
that overflows. `HAVING max(n) * 0.1 <= 0.7` lost its groups.

The random test then found that `HAVING max(fee) = 0.7` lost its groups, as a decimal and a literal became different
doubles, and that `greatest` skipped the true NaN of a group that was wholly scanned. A sum that had met a NaN
was also given to DuckDB as null, so under a window its group failed a `HAVING` that it passes.

**Cause.** NaN stood for null, for a value that is no number, for the result of a function with no rule, and for a true
NaN. Settled NaN was read as certain null. Choices also trusted a settled value that had been computed in doubles.

**Fix.** A range says apart whether it is null, may be null, and may be NaN. A choice is settled only by its bounds.
DuckDB evaluates any part whose aggregates are settled, which costs one small query for each such part in an estimate.
Fractions are widened by a rounding before arithmetic.

**Test.** `tests/estimate/test_expressions.py`, with its random test.
