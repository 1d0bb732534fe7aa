# A table's PIVOT of 128 entropies failed, and one of 365 correlations took very long

**Found by:** An independent test of [wide pivots](wide-pivots-took-each-measure-for-each-value.md), on a cluster with default limits.

**How it showed:** Over 15,000 rows in files, `entropy` for 128 values ran out of memory after 25 s. `corr` for 365 had no answer by then.

**Cause:** A scan grouped its cells only past 128 entropies, and never for a measure of pairs.

**Fix:** It does so past 32 entropies, which have no early bounds, and past 128 of `corr`, `covar_*` and `regr_*`.

**Cost:** Such a pivot may not be ready before it is exact.

**Test:** `test_and_those_of_fewer_lists` and `test_a_scan_groups_the_cells_of_very_many_measures_of_pairs`, in `tests/sql/test_pivot_cells.py`.
