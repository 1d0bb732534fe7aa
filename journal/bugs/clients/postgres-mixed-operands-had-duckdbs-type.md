# A `real` beside a rounded integer stayed a `real`

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** `r - round(2)` had seven digits, `coalesce(r, extract(epoch FROM v))::text` had seventeen, and `d IN (tz, '2024-01-31 23:00+02')` missed a row.

**Cause.** Each rule went by DuckDB's type of the other operand, which is an integer for `round(2)` and a DOUBLE for an epoch. DuckDB also gives a whole `IN` one type, and Postgres only its constants.

**Fix.** `mixed.py` resolves operators, choices, arrays and lists from Postgres's kinds, in one function. An `IN` that has columns is split into comparisons before any rule runs, as Postgres splits it. That also ends a refusal.

**Test.** `tests/postgres/test_meaning.py`.
