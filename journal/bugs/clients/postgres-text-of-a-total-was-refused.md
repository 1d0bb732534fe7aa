# `'$' || sum(coalesce(price, 0))` was refused

**Found by** an independent comparison with a real PostgreSQL. 0.4.0 gave Postgres's text unless the sum was zero.

**Cause.** Any choice between numbers with different places counted as varying. But if the other choice is `0`, only a total of
zero can have other places.

**Fix.** Such a `sum`, `min` or `max` is spelled, and fails only where it is zero.

**Test.** Lines of `tests/postgres/meanings.sql`.
