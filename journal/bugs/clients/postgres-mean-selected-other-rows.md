# Over Postgres, a mean of exact numbers selected other rows

**Found by** a comparison with a real PostgreSQL. It was a known issue of 0.6.0.

**How it showed.** With two times in nanoseconds, `ns > (SELECT avg(ns) ...)` counted 0 for 1, and `avg(ns)` had other whole digits.
`CREATE TABLE AS` stored such a mean, or `sum(ns) / 1e9`, unchecked.

**Cause.** A mean is a DOUBLE. `precision.py` checked one only where it was cast, and checked nothing that was stored.

**Fix.** A mean that is only compared with exact columns is worked out from its sum and count, and rounded as Postgres rounds it
(`means.py`). Any other is refused where its whole digits are lost, or where its last bits would decide a comparison. What is stored is
checked as what is shown is. [The design](../../design/clients/postgres-means-and-guards.md) has the options.

**On the way.** A large operand is named once in a lambda, as `_parts.part_0`, which a `HAVING` took for a column. It is now in brackets.

**Test.** `tests/postgres/test_means.py`.
