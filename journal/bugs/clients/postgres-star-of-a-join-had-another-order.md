# `*` of a join by `USING` had its columns in another order

**Found by** an independent test of clients.

**How it showed.** `ORDER BY 1`, a list of aliases and a union read other columns: a sum of 3 for 197.

**Cause.** Postgres puts the keys first, and DuckDB leaves them in place.

**Fix.** Where the two orders differ, the star is written as the keys and `* EXCLUDE` them.

**Test.** `tests/postgres/test_meaning.py`.
