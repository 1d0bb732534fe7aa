# A `numeric` quotient has 15 digits

**Found by** a seeded comparison with a real PostgreSQL. It is still open, with an expected failure in
`tests/postgres/test_meaning.py`.

**How it shows.** `(b * 100000000 + 1) / 1.0 - b * 100000000` is not 1. `cos(exp(10.05))` differs in its 11th digit.

**Cause.** A quotient, a mean, a root, a power or a logarithm of exact numbers is a DOUBLE in DuckDB.

**Tried.** DuckDB 2.0.1 has `decimal_division`. With Postgres's 16 places it refuses every `sum(x) / count(*)`, which
would need 54 digits. Narrowing the sum first makes large sums fail, and the quotient would have no bounds and no room
to be multiplied. It has nothing for roots or powers. A refusal of each dividend past 2^53 would refuse
`nanoseconds / 1e9`. So only a remainder, which keeps nothing but the lost digits, is refused.

**Since.** [What cannot have Postgres's meaning now fails](../../design/clients/postgres-meaning-or-failure.md), which ends what was open here.
