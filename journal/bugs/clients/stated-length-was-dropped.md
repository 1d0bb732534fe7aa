# A column of `varchar(3)` stored longer text

**Found by** a test of written tables against PostgreSQL. It showed as an `INSERT` that succeeded.

**Cause.** DuckDB parses a text's length and drops it, and the table kept only DuckDB's types.

**Fix.** A table that is made over Postgres notes each length beside its kinds of numbers, also one that a column inherits from a cast or another table. Every `INSERT` checks it, and fails with `22001`.
To refuse the type would have broken pandas and SQLAlchemy. `bit`, `char[]` and `interval day` dropped their limits too, and are refused as columns. To refuse their casts too broke queries that worked. A table that was made before has no lengths.

**Test.** `tests/postgres/test_lengths.py`.
