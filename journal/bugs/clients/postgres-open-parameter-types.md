# Open Postgres parameters were described as text

**Found by:** A reading of the journal.

**How it showed:** A driver that goes by the description, such as asyncpg, had to send strings, even under a cast.

**Cause:** The compiler puts each parameter's value into the query before DuckDB binds it, so no type was ever inferred.

**Fix:** A cast or a `LIMIT` gives the type at once. For a comparison, the query is compiled with a struct in the
parameter's place, and the binder's error names the other side's type. A binary value is read as the type that was told,
which is inferred at `Bind` if need be. A value in text is read as before, so psycopg, pg8000 and JDBC mean what they did.

Beside an integer the type is `numeric`, where Postgres says `integer`. asyncpg calls `int()` on what it is given for an
integer, so `price = $1` with 5.5 would have counted the 5s. For `numeric` it takes integers, floats, decimals and strings.

These lost. DuckDB 2.0.1's own inference gives up on most parameters of a query once one is unclear. Compiling with each
candidate type cannot tell a date from a timestamp. Array types make asyncpg ask for more of the catalog than there is.
A type for `x * $1` would make the described columns wrong for a driver that then sends text.

**Cost:** One more compile for each comparison, 32 at most, when a statement is described. A program that sent a string in
binary for a date or a `LIMIT` must now send the value. asyncpg could not connect to the last release.

**Tests:** `test_an_open_parameter_is_described_as_its_place_calls_for` and the three after it, in
`tests/postgres/test_values.py`. `test_jdbc_never_reads_rows_by_an_old_description` covers JDBC, which states the types
that it was told when it prepares again.
