# Open Postgres parameters are described as text

**Found by:** A reading of the journal.

**How it showed:** A driver that goes by the description, such as asyncpg, must send strings or write a cast.

**Cause:** The compiler puts each parameter's value into the query before DuckDB binds it, so no type is ever inferred.

**Fix:** Not fixed, for lack of time. The answer is right: the text is read as its place calls for.

**Test:** `test_an_open_parameter_is_described_as_its_place_calls_for` in `tests/postgres/test_values.py`, which is
expected to fail.
