# SQLAlchemy rounded a quotient to its column's places

**Found by** an independent test of the clients, against Postgres 15.

**How it showed.** With a `DECIMAL(12,2)` column, `count() / sum(budget)` gave `Decimal("0.00")` for 0.004.

**Cause.** DuckDB's quotient is a `DOUBLE`, and was sent as `float8`. SQLAlchemy expects `numeric`, and rounds a float to the
scale of the expression's type.

**Fix.** A query with `/ CAST(x AS NUMERIC)` is also compiled with `+` there. Columns that are then decimals are sent as
`numeric`. If that does not compile, all
its `DOUBLE`s are. That costs such queries one more compile. A quotient of an `avg` is still a `float8`, as the `avg` is.

**Test.** `test_sqlalchemy_keeps_the_digits_of_a_quotient` in `tests/postgres/test_tools.py`.
