# A row with a null passed `NOT BETWEEN` and `> ALL`

**Found by** an independent test of clients.

**Cause.** To DuckDB a null in a row is the greatest value, and only plain comparisons were rewritten.

**Fix.** `BETWEEN` is two of those. For a subquery, the least or greatest row is kept for each way that its nulls lie, and each is compared
field by field. `= ALL` and `<> ANY` of a row are refused.

**Test.** Lines of `tests/postgres/meanings.sql`.
