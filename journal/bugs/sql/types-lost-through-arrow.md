# Types and values were lost on the way through Arrow

**Found by** independent tests of SQL and of the clients.

**How it showed.** A made table, or a small table in a join, had text for a UUID or JSON, so a filter matched nothing. A
TIMETZ lost its zone, and BIT and BIGNUM came as their inner bytes. An interval of over 292 years wrapped, and half of
all `md5_number` values were negative.

**Cause.** Every result left DuckDB as plain Arrow, and later code guessed the types back.

**Fix.** `model/crossing.py` gives TIMETZ, BIT and BIGNUM as text, refuses by name an INTERVAL or UHUGEINT that Arrow
cannot hold, and notes each such column's type in its field. Stored rows are cast back to those types when read. A
stage's small result passes a value that is too large as text. As a key, an extreme of intervals or an answer it fails
the job. A wrapped interval cannot be told from its Arrow value, so a query that gives any interval, or another of these
five types, is run a second time with the check. DuckDB's lossless export was not used, as it changes booleans and sums,
and still wraps intervals.

**Test.** `tests/stages/test_types.py`.
