# Null arrays, computed subscripts and other edges had DuckDB's meaning

**Found by** an independent test of the Postgres port against a real server.

**How it showed.** `x <> ALL(NULL)` was true, a computed subscript below zero counted from the end, and `lag(n, 1, 0.5)` gave 1.

**Cause.** A null literal was taken for an empty text, and nothing compared composed calls with a real server.

**Fix.** `functions.py` lists all that both have, and `tests/postgres/composed.py` composes it at random against PostgreSQL. That also found `greatest` of intervals, `nullif` of a literal, `sha256`, `to_json` of times, `ntile`, `cardinality` with no sign, and series of dates. Each has a rule or is refused.

**Tests.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
