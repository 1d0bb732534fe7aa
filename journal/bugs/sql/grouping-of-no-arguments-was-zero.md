# `GROUPING()` was 0 in every row

**Found by** an independent test of SQL.

**How it showed.** Over a table of files, `HAVING GROUPING() = 0` kept the subtotals, so a sum was 240 for 60.

**Cause.** Its mask was made from its arguments. In DuckDB, no arguments stand for all the keys.

**Fix.** It takes all the keys, in the order in which they first come.

An independent check found the bits in another order over views and uploads. DuckDB writes a `ROLLUP` out as grouping sets, in
which the keys may first come in another order. So the keys are now written in as arguments (`tests/sql/test_grouping.py`).

**Test.** The four cases of `GROUPING` in `tests/sql/nested.sql`.
