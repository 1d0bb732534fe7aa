# A remainder of a large number by a long fraction was noise

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** `10000000001 % log(33, 1.254)` was wrong from its fourth digit.

**Cause.** Such a `numeric` is held in a DOUBLE, and a remainder has only the digits that the quotient leaves.

**Fix.** A row is refused if the dividend is past 2^53, or past 10^7 with a divisor that a DOUBLE may not hold. The remainder of an epoch is rounded to its microseconds.

**Test.** `tests/postgres/test_meaning.py`.
