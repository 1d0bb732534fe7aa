# A made table's mean was rounded as a float

**Found by** an independent test of the Postgres port.

**How it showed.** `round` of a stored mean of 0.5 was 0. A stored sum of integers was divided with its fraction.

**Cause.** A table keeps only DuckDB's types, and has no query to read as a view has.

**Fix.** The kinds of its numbers go from the translation to the transaction, and with the commit into its entry. A table that an earlier release made has none, and must be made again.

**Test.** `tests/postgres/test_meaning.py`.
