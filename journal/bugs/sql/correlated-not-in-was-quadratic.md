# A correlated NOT IN compared every pair

**Found by:** An independent test that tried other engines' known faults.

**How it showed:** No answer in 100 s, where DuckDB took 2.

**Cause:** The correlation was printed inside an aggregate over the whole other side. Over small tables, an extra
SELECT kept DuckDB from joining by a key that may fail, such as `id // 3`.

**Fix:** The correlation is the subquery's `WHERE`, directly above the rows that it joins.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`: `test_its_cost_does_not_grow_...`.
