# `x / 0` was infinite over Postgres

**Found by** an independent test of the Postgres port.

**How it showed.** Postgres fails, and DuckDB gives an infinity or a NaN, which a `min` or a `WHERE` then hides.

**Tried, and undone.** A rule made every zero divisor fail. But DuckDB also divides on rows that Postgres passes over,
so it failed `max(f / j) FILTER (WHERE j <> 0)`, and a `CASE` around a subquery's quotient. DuckDB's settings and its
`//` fail on the same rows: `//` failed that `FILTER`, and `WHERE j = 0 OR f // j > 1`. A setting would also hold for a
whole engine, and so for other clients' views.

**Fix.** `zeros.py` puts a `CASE` around the divisor, which fails only under the `FILTER` and the other terms of an
`AND` or `OR`. A divisor that is a constant or a `nullif` is left alone.

**Cost.** Ratios keep the same bounds. But while some group's divisor is estimated at zero, there is no early answer. A
quotient of columns is no longer plain arithmetic to the scan.

**Still open.** In a subquery, a CTE or a view, Postgres works out only the values that the reader comes to, and DuckDB
all of them. Nor is the order of a join's conditions known. A check there would fail queries that Postgres answers.

**Test.** `tests/postgres/test_meaning.py`, with an expected failure for the subquery.
