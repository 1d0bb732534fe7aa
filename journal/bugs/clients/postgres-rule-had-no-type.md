# A sum in two spellings was cut to three places

**Found by** an independent test of the Postgres port against a real server.

**How it showed.** The second of two spellings of one sum of numerics was 0.

**Cause.** The plan has the sum once, so the second had no type, and its cast was left as DuckDB's.

**Fix.** A type's other names count as the same spelling. An operand that still has no type refuses the query, unless it is never evaluated.

**Tests.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
