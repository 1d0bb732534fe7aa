# A sum of floats over a union was rounded in each arm

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** Charges and their refunds in two tables gave 0.01025390625 for 0.01. Over an upload, the
sum was rounded at each row.

**Cause:** Each arm handed on one double, and DuckDB added those.

**Fix:** An arm also hands on what two roundings leave out (`Aggregate.term`). Every sum of floats that DuckDB
runs is added exactly (`sql/sums.py`). Early answers use the plain sum. The whole exact state
would need a list, which the estimates cannot carry, so an arm whose exact sum needs more than three doubles
loses the bits below those.

**Cost:** An arm's plan has three sums for each one of floats. For lookups, see
`float-sum-listed-its-rows.md`. In one process, a grouped sum over two tables of a million rows took 353 ms
of CPU, where it took 177.

**Test:** `test_a_sum_of_floats_is_rounded_once`, in `tests/sql/test_nested.py`.
