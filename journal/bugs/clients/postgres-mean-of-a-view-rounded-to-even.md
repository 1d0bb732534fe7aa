# A view's mean was rounded as a float

**Found by** an independent test of the Postgres port against a real server.

**How it showed.** `round` of a view's mean of 2.5 was 2. So it was through a union or a list of aliases.

**Cause.** A column was traced only into a plain subquery.

**Fix.** `origins.py` traces every column, and a view's text is read as the query's own is. A float that is cast to `numeric` is written with an idle second cast, so a view keeps that fact.

**Tests.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
