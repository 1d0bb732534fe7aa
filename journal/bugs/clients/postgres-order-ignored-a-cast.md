# ORDER BY ignored the cast of its column

**Found by** an independent test of the Postgres port against a real server.

**How it showed.** `SELECT bid::int ... ORDER BY bid DESC` sorted the text.

**Cause.** DuckDB calls that item by its text, and ignores the case of quoted names.

**Fix.** `names.py` gives an item Postgres's name if the query uses that name. Other items keep their released names.

**Tests.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
