# Open Postgres parameters are described as text

**Found by:** A reading of the journal.

**How it showed:** A driver that goes by the description, such as asyncpg, must send strings or write a cast.

**Cause:** The compiler puts each parameter's value into the query before DuckDB binds it, so no type is ever inferred.

**Fix:** Not fixed. The answer is right: the text is read as its place calls for. DuckDB 2.0.1's binder was tried on
unfilled parameters. It infers `id > $1`, but gives no type for `sum(id) * $1` or `id = ANY($1)`, nor for most others in
a query that has one of those. Compiling with each candidate type cannot tell one number from another. And a program that now
sends strings through asyncpg would fail once they were described as numbers.

**Test:** `test_an_open_parameter_is_described_as_its_place_calls_for` in `tests/postgres/test_values.py`, which is
expected to fail.
