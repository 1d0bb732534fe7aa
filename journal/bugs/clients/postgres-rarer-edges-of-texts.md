# `overlay`, `array_to_string` and a quoted time beside a large operand

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** A negative length in `overlay` did not repeat text. A separator that came to null joined by commas.
`nullif('1:00 PM', x)` was one in the morning if `x` was large.

**Cause.** DuckDB passes over such a length and such a separator. A large operand is named in a lambda, and a plan does
not show the type of a literal in there.

**Fix.** The first two follow Postgres's definitions. A literal's type is noted before it goes into a lambda.

`33::bigint::numeric::text` also had three places, and now has none.

**Test.** `tests/postgres/test_meaning.py`.
