# `lag(i, 1, %s)` rounded a `Decimal`

**Found by** an independent test of clients.

**How it showed.** 0.5 gave 1.

**Cause.** The typed parameter was taken for a written fraction, so only it was widened.

**Fix.** A default that has a type widens the value.

**Test.** `tests/postgres/test_meaning.py`.
