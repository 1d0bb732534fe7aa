# An untyped 0.1 missed a `real` column

**Found by** an independent test of clients, against PostgreSQL 15. It showed as a wrong value with no message.

**Cause.** The gateway made it a decimal, which widened the column.

**Fix.** Beside a `real` it stays a literal.

**Test.** `tests/postgres/test_meaning.py`.
