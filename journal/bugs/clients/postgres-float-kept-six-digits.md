# A float that was cast to numeric kept six digits

**Found by** an independent test of the Postgres port against a real server.

**How it showed.** `round((sum(x)::float / count(*))::numeric, 2)` gave 23456800 for 23456786.

**Cause.** Every rule read the types of the query as it was written, and to DuckDB `float` has 32 bits. Two functions guessed what the types would become.

**Fix.** Rules run in layers, from the leaves up, and the query is bound again after a layer that changed it. The guesses are gone. A view that 0.4.0 stored is mended as it is read: its text is DuckDB's own printing and holds a format that nothing writes now, and that format is then chosen by the value's real type. Other wrong rewritings left no trace in a view, so the changelog asks for views to be made again.

**Cost.** One more bind for each layer that is rewritten.

**Tests.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
