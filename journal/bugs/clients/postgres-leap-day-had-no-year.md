# `to_date('02-29', 'MM-DD')` failed

**Found by** an independent test of the Postgres port.

**Cause.** DuckDB reads it in 1900, which has no such day. Postgres reads it in 1 BC, which has.

**Fix.** It is read in 2000, and so many years are taken off.

**Test.** A line of `tests/postgres/meanings.sql`.
