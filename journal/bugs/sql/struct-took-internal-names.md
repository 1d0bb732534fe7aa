# struct_pack named its fields after the plan's columns

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `struct_pack(k, n)` gave fields `k0` and `a0`, and `struct_pack(k, g).k` could read `g`.
`name.upper()` of an outer column failed in a subquery.

**Cause:** Both forms hold a column's name outside a column's node, and rewrites replace only those nodes.

**Fix:** Both are spelt out as a query is taken in, in `sql/spelling.py`.

**Test:** `tests/sql/test_nested.py`, with "a struct named after its keys" and "a method of an outer column in a
subquery over a lookup", among others.
