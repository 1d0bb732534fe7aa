# A search path was accepted and ignored

**Found by** an independent test of the Postgres port against a real server.

**How it showed.** After `SET search_path = scratch`, a `DROP` dropped the table of `public`.

**Cause.** Unknown settings are remembered and do nothing.

**Fix.** A path without `public` is refused. `DateStyle`'s order needs nothing, as only dates that begin with their year are read.

**Tests.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
