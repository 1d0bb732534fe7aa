# A real in a row that was sought matched a numeric

- **Found by** an independent test of writes over Postgres.
- **Showed as** `(id, r) IN (SELECT 1, 0.1)` matching a `real` of 0.1, so a `DELETE` took a row that Postgres keeps.
- **Cause.** Postgres compares the two as doubles, and DuckDB as reals. Only a single value was widened before a subquery.
- **Fix.** Each field of the row is widened by the same rule, for `IN`, `ANY` and `ALL`.
- **Test.** `tests/postgres/test_reals.py::test_a_real_in_a_row_is_compared_as_a_double`
