# The DB-API pretended to roll back, and said that each write changed one row

**Found by** two independent tests, of writes and of a week's work with dbt.

**How it showed.** `rollback()` after a `DELETE` returned, with the rows gone. `rowcount` was 1 after any `INSERT` or `DELETE`.

**Cause.** The module predates writes. `rowcount` counted the answer's one row, which holds the count.

**Fix.** `rowcount` is that count. `rollback()` raises `NotSupportedError` if a write may have taken effect since the last `commit()`.
After reads or a refused write it returns, as pandas calls it after every error.

**Test.** `test_the_dbapi_counts_the_rows_written_and_does_not_pretend_to_roll_back` in `tests/writes/test_clients.py`.
