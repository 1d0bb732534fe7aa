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

**Later.** In a subquery, Postgres works out only the values that the reader comes to, and DuckDB all of them. So a subquery or a CTE
that has one reader is checked under that reader's conditions, put in its own terms (`readers.py`). A join's conditions are checked under
the join's others. And an infinity or a NaN in an exact answer fails the statement, if its column is made only of exact numbers and has a
quotient (`finite.py`). That holds through views, joins and a `LIMIT`, as Postgres must have come to any value that is shown.

**Still open.** In a view, beneath a join or a union, in a subquery that is read twice or gives a value, and under a `LIMIT` with no order:
a quotient of stored floats, or one that a `min` or a comparison hides. A stored float may be infinite by itself, so the answer proves
nothing. A check in a view's text cannot know its readers: it fails `CASE WHEN j <> 0 THEN q END`, which Postgres answers. Nor can the view
be written into its reader, who may have no right to its tables.

**Test.** `tests/postgres/test_meaning.py`, with an expected failure for floats beneath a join.

**Since.** [What cannot have Postgres's meaning now fails](../../design/clients/postgres-meaning-or-failure.md), which ends what was open here.
