# `"Spend"` read the column `spend`

**Found by** an independent test of clients.

**How it showed.** A sum was a million times too large, and `WITH "T"` hid the table `t`.

**Cause.** DuckDB ignores case. Only two aliases were checked for that, and not an alias beside a star, or a CTE.

**Fix.** Both are refused.

**Test.** `tests/postgres/test_meaning.py`.
