# any_value in an ordered window turned on the table's size

**Found by:** A lead of an independent test.

**How it showed:** It was the least value over a large table's rows, and the first over groups or a small table.

**Cause:** Fragments gave the window's order to `first` and `last`, but not to `any_value`.

**Fix:** It is the first value that is not null, as in DuckDB.

**Cost:** None.

**Test:** `tests/sql/test_routes.py`.
