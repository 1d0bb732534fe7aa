# A PIVOT by the days of a year failed, unless its measures were plain totals

**Found by:** A run of the known issues on a cluster with default limits, on a busy machine.

**How it showed:** Each of these has 365 columns.

| Rows | Measure | Before | After |
| --- | --- | --- | --- |
| An upload of 20,000 | `first`, `list`, `median`, `string_agg` | Out of memory in 3 s | 1.0 to 1.5 s |
| The same | `count(DISTINCT id)` | No answer in 40 s | 1.5 s |
| `lookup LEFT JOIN table` | `sum` of floats | No answer in 40 s | Answered |
| 200,000 in files, with `lookup_mb` at 1 | `median` | Out of memory in 27 s | 2.9 s |
| The same | `count(DISTINCT u)` | 61 s | 3.4 s |

**Cause:** Each column was an aggregate with its own `FILTER`. DuckDB's memory grows with the square of their number, and
each distinct count, quantile or exact sum brings more.

**Fix:** `plan/pivoting.py` groups by the pivot's columns as well, takes each measure once, and then picks each cell. It does
so past 64 calls. A scan of a large table does so only past 128 quantiles or distinct counts.

**Cost:** A pivot of a large table that is so rewritten may not be ready before it is exact.

**Rarer measures:** At first only listed measures were grouped, which left out `entropy` and `corr`. Now the few that are
0 for no rows are listed, and a test asks DuckDB about every aggregate that a query may use.

**Test:** `tests/sql/test_pivot_cells.py`, and `tests/stages/test_wide_pivots.py`.
