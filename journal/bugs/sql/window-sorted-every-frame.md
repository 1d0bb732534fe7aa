# A distinct list in a window sorted its frame for every row

**Found by:** An independent test that tried other engines' known faults.

**How it showed:** No answer in 100 s for a million rows. A running `mode` or `product` was alike.

**Cause:** Each was given an `ORDER BY` to be repeatable, and DuckDB then sorts each frame anew.

**Fix:** A call over a whole partition is an aggregation that is joined to the rows. Distinct values are sorted
after they are listed. `settling/running.py` makes `mode` and `entropy` of running counts, `skewness` and `kurtosis`
of exact sums, and `product` in a fixed pattern of places. Just dropping the order would have let the bits turn on
how rows were divided.

**Cost:** A running product takes thirteen sorts.

**Test:** `tests/sql/test_routes.py`: the tests of running aggregates and of cost.

**Frames that slide:** `mode` and `entropy` are read off the frame's `histogram`, so they cost the rows times the
frame's distinct values. A `product` takes, for each digit of the frame's length, so many stretches of that size.

**Frames with a hole:** A `product` with an `EXCLUDE` takes the stretches before the hole and those after it. Alike rows all
leave out the first of them, or their bits would turn on which had which place.

**An `entropy` of a fixed number of rows** is now a running total of what each row adds as it comes in and takes as it leaves.

**Still open:** Other sliding entropies, and `mode`, of many distinct values in a wide frame. A mode is no sum, so it has no such total.
A heap would need the whole partition as one list, which cannot spill.
