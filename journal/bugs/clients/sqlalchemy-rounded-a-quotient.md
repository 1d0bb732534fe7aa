# SQLAlchemy rounded a quotient to its column's places

**Found by** an independent test of the clients, against Postgres 15.

**How it showed.** With a `DECIMAL(12,2)` column, `count() / sum(budget)` gave `Decimal("0.00")` for 0.004.

**Cause.** DuckDB's quotient is a `DOUBLE`, and was sent as `float8`. SQLAlchemy expects `numeric`, and rounds a float to the
scale of the expression's type.

**Fix.** A query with `/ CAST(x AS NUMERIC)` is also compiled with `+` there. Columns that are then decimals are sent as
`numeric`. If that does not compile, all
its `DOUBLE`s are. That costs such queries one more compile.

That missed a quotient of an `avg`, which is a `DOUBLE` even of decimals. So a query with both is compiled twice more, with
`max` for each mean, and with and without the `+`. A column that is a decimal only with the `+` is such a quotient. A plain
`avg` stays a `float8`, as programs for 0.2.0 expect a float, so SQLAlchemy rounds one that is given a type with a scale.

**Test.** `test_sqlalchemy_keeps_the_digits_of_a_quotient` in `tests/postgres/test_tools.py`.
