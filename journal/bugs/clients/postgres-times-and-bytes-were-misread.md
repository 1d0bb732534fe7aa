# Quoted times and bytes were read by DuckDB's rules

**Found by** an independent test of the Postgres port against a real server.

**How it showed.** `1:00 PM` was one in the morning, `03/01/26` was in the year 3, and `E'\u00e9'` matched nothing. From a column, `BST` was Bangladesh.

**Cause.** A rule knew a few bad spellings, in a few places, and only in literals.

**Fix.** `literals.py` lists the spellings that agree. A literal is judged by the type that the binder gave it, and a text column as each row is cast. The gateway decodes every escape.

**Cost.** A cast of a text column to a time runs a pattern on each row.

**Tests.** `tests/postgres/test_meaning.py`, and `test_composed.py` beside it.
