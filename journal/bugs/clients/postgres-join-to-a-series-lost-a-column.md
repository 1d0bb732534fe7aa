# `*` of a join to a series lost a column

**Found by** an independent test of the fixes to the Postgres port.

**How it showed.** `SELECT * FROM generate_series(1, 3) id JOIN u USING (id)` gave only `id`. A `NATURAL` join kept DuckDB's order, and an `EXISTS (SELECT * ...)` of three tables was refused.

**Cause.** The rule that puts keys first knew no column of a series, and so counted none beside the keys. It also ordered columns that nothing reads.

**Fix.** A series has the column that its alias names. The rest is left out only if its names are all keys. An `EXISTS` is left alone.

**Test.** `tests/postgres/test_stars_and_groups.py`.
