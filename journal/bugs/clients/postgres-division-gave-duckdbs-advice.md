# A division by zero gave DuckDB's advice

**Found by** an independent test of the Postgres port.

**How it showed.** The message of `22012` quoted the check's own text, and named a setting that no client can make.

**Fix.** It says to write `nullif`.

**Test.** `test_a_division_by_zero_fails` in `tests/postgres/test_meaning.py`.
