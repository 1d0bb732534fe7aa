# An instant plus `1 month -1 second` was three days early

**Found by** an independent test of clients, against PostgreSQL 15. It showed as a wrong value with no message.

**Cause.** DuckDB takes a negative time off before it adds months.

**Fix.** Unless an interval is plainly of one unit, its time is added last, by itself.

**Test.** `tests/postgres/test_meaning.py`.
