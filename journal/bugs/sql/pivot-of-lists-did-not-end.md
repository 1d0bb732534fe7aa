# A PIVOT of lists over a table of files took minutes

**Found by:** An independent test of the fix for wide pivots.

**How it showed:** `PIVOT t ON day USING list(n ORDER BY id)`, with 71 days and 4,000 rows in one file, had no answer
in 30 s. So did `string_agg`. An upload of the same rows took 0.4 s. The last release was as slow.

**Cause:** A scan grouped its cells only for quantiles and distinct counts. Each list stayed an aggregate of its own, and
the time grew faster than the square of their number: 0.7 s for 20, and 2 s for 35.

**Fix:** A scan groups its cells when it has more than 32 lists. 200 of them now take 1 s.

**Cost:** Other measures of such a pivot may have no bounds before it is exact.

**Test:** `test_and_those_of_fewer_lists`, in `tests/sql/test_pivot_cells.py`.
