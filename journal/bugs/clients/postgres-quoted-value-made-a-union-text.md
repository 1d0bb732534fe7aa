# A quoted value made a union's column text

**Found by** an independent test of clients, against PostgreSQL 15. It showed as a wrong value with no message.

**Cause.** DuckDB types each arm by itself.

**Fix.** A literal that spells a number or a time takes the other arms' type. In `BETWEEN` it takes that of the tested value.

**Test.** `tests/postgres/test_meaning.py`.
