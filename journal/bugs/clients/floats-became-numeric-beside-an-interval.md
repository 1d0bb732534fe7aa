# Floats came as `numeric` beside a divided interval

**Found by** an independent test of clients.

**How it showed.** With SQLAlchemy's `(max(ts) - min(ts)) / count()` in a query, its other `float8` columns came as `Decimal`.

**Cause.** Quotients are found by compiling the query with sums in their place. An interval and a number have no sum, and then every
float was taken for a quotient. So it was if the sum bound otherwise than its key, as `1 + a / CAST(b AS NUMERIC)` does.

**Fix.** Products are tried next.

**Test.** `test_sqlalchemy_keeps_the_digits_of_a_quotient` in `tests/postgres/test_tools.py`, and the last test of `tests/postgres/test_keys.py`.
