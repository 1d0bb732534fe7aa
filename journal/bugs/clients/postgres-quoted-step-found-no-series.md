# `generate_series(d, d + 7, '1 day')` was refused

**Found by** an independent test of the Postgres port.

**Cause.** DuckDB has no series of dates with a step of text, so the query did not bind for its types.

**Fix.** The step is cast before any type is asked for.

**Test.** A line of `tests/postgres/meanings.sql`.
