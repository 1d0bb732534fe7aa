# `GROUPING()` was 0 in every row

**Found by** an independent test of SQL.

**How it showed.** Over a table of files, `HAVING GROUPING() = 0` kept the subtotals, so a sum was 240 for 60.

**Cause.** Its mask was made from its arguments. In DuckDB, no arguments stand for all the keys.

**Fix.** It takes all the keys, in the order in which they first come.

**Test.** The four cases of `GROUPING` in `tests/sql/nested.sql`.
