# New rules refused sound queries, and changed DuckDB's own forms

**Found by** an independent test of the Postgres port's fixes, against 0.4.0.

**How it showed.** `$1 BETWEEN a AND b` was refused for a time with an offset, which is how JDBC sends one. So was `row_to_json(z)`
of a query with an outer join inside. `s.trim('a')` gave `a`. `try_cast` of a literal, `l @> '[2]'` and `json_array_length` with
paths failed. No release had these. `ORDER BY count` did not find `count(*)`.

**Cause.** Each rule went by less than decides the matter.

**Fix.** `BETWEEN` is refused only if its ends differ in type, and a whole row only on a side that a join pads. Forms that only
DuckDB has are left alone.

**Tests.** `tests/postgres/meanings.sql`, whose rows a real server gave, and `test_duckdbs_own_forms_keep_their_values`.
