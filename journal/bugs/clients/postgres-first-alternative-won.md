# `http|https` matched only `http`

**Found by** an independent test of the Postgres port.

**How it showed.** `substring`, `regexp_replace` and a split took the shorter match.

**Cause.** Postgres takes the longest match, and DuckDB offers only the first.

**Fix.** In a constant pattern, an alternative goes before any that it begins with. No order serves alternatives that only overlap, and refusing them would refuse `^\s+|\s+$`, so those still differ.

**Test.** `tests/postgres/test_meaning.py`.
