# A comma join of small tables tried all pairs

**Found by:** A test of [the guards on casts](small-tables-filter-guards-no-cast.md). The code before them was as slow.

**How it showed:** `FROM a, b WHERE a.s::INT = b.id` took 70 s over two uploads of 60,000 rows, where DuckDB takes a
moment. `a.id + 1 = b.id` and a `BETWEEN` with arithmetic grew with the square too.

**Cause:** Each operator is printed as a `SELECT` of its own, and DuckDB takes no condition that may fail through one.

**Fix:** `with_keys_in_joins` gives such comparisons to the join, with each side guarded by the conditions on its own table. The
sides are columns: a first attempt wrote them in the `ON`, where a long `IN` list in the guard made DuckDB try all pairs again.
A cast is not moved if [anything else may be what makes it safe](comma-join-key-lost-its-guard.md).

**Cost:** As in DuckDB, such a key may now overflow on a row that the join to a third table would have dropped.

**Test:** `test_small_tables_are_joined_by_an_equality_that_may_fail`, in `tests/sql/test_routes.py`.
