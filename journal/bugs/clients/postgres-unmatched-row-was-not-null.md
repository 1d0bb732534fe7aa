# The unmatched row of a left join was not null

**Found by** an independent test of clients, against PostgreSQL 15. It showed as a wrong value with no message.

**Cause.** DuckDB makes a table's name a struct of nulls.

**Fix.** A whole row is refused beside an outer join or in a test for null.

**Test.** `tests/postgres/test_meaning.py`.
