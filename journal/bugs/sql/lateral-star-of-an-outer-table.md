# `LATERAL (SELECT t.*)` fails beside a large table's rows

**Found by:** An independent test of clients and SQL.

**How it showed:** `SELECT count(*) FROM events t, LATERAL (SELECT t.*) x` fails at submit with "* expression without FROM clause".
It works over groups and lookups, and if the subquery has a FROM of its own. Of about 35 forms that were tried, none fails
that worked in the last release.

**Cause:** `sql/relations.py` finds a subquery's outer names among its column references, and a star is none.

**Fix:** **Still open.** None was tried. The star would have to be spelled out before the subquery is bound. Name the columns instead.

**Test:** `test_a_lateral_subquery_has_the_star_of_a_large_table`, in `tests/sql/test_nested.py`. It is expected to fail.
