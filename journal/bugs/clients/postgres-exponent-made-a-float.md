# `1e6` made exact amounts floats

**Found by** an independent test of clients, against PostgreSQL 15. It showed as a wrong value with no message.

**Cause.** DuckDB reads a literal with an exponent as a DOUBLE.

**Fix.** Beside a decimal it is written as a decimal. In the same test, flags for lines, `bit(n)`, arrays of `varchar(n)` and JSON keys that look like paths differed, and are now refused. A `real` in `IN (SELECT ...)`, an alias that hides an outer column and `unnest` of nested arrays are open, with expected failures.

**Test.** `tests/postgres/test_meaning.py`.
