# A list of rows matched nothing

**Found by** an independent test of the Postgres port's fixes, against 0.4.0.

**How it showed.** `(ts, k) IN (('2026-03-01', 0), ...)` found no row, and no list of rows pruned chunks. No release had this.

**Cause.** So that a long list would fit, lists in a filter were left to DuckDB. Within a row, it compares a quoted value as text.

**Fix.** A list is written out field by field, as in 0.4.0. It is left alone only if it has over 500 rows, all of integers or texts
beside columns of those types. Such a list prunes nothing.

**Tests.** `tests/postgres/meanings.sql`, whose rows a real server gave, and the tests of lists in `test_meaning.py`.
