# `NOT IN (SELECT unnest(a))` dropped the rows whose array is null

**Found by** an independent test of clients. With a null constant, 0.4.0 was right.

**Cause.** DuckDB parses `= ANY(a)` as `IN (SELECT unnest(a))`, and the rule that makes the first null took both.

**Fix.** It passes over an `unnest` that the query itself has written.

**Test.** Four lines of `tests/postgres/meanings.sql`.
