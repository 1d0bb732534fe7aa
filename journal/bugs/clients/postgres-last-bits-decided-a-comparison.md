# `0.3 / 0.1 >= 3` was false

**Found by** a seeded comparison with a real PostgreSQL.

**How it showed.** Rows at a threshold were left out, and `0.3 % 0.1` of quotients was 0.1.

**Cause.** A `numeric` quotient or mean is a DOUBLE here. Only rounding allowed for its last bits.

**Fix.** Mending each comparison was tried first, and left `ANY`, `nullif`, rows and casts wrong. So decimals are now made whole before they are divided, which gives the float nearest to the true quotient. For means, and sums of quotients, `inexact.py` moves the bound of an order by four last bits, compares 15 digits in an equality, and cleans a remainder. From 10^7 on nothing is moved, as an epoch needs those bits. Digits past the fifteenth cannot be had: DuckDB divides decimals only as floats. So two equal sums of quotients may still be two groups.

**Test.** `tests/postgres/test_meaning.py`.
