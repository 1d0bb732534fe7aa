# Drivers' lists, fractions, bytes and dates were misread

**Found by:** An independent test of Postgres clients.

**How it showed:** `region IN %s` searched for substrings. `sum(price) * $1` took 0.85 as 1. Bytes that the client bound
matched nothing, and JDBC's `setDate` always failed.

**Cause:** Drivers send these as text of no stated type, for Postgres to read as their place calls for. They went to
DuckDB as quoted literals.

**Fix:** `gateway/postgres/untyped.py` reads an array where one is called for. For the others it compiles the query with
the value as `VARCHAR`, and takes the other reading only if that fails. DuckDB lets equality mix any types, so the trial
has `<` in its place. That costs up to four more compilations for each such
parameter. If no trial settles it, the statement is refused. An independent test of this fix found fractions still
rounded beside a quantile, in brackets and before `IN`, a date's offset dropped, and two false errors. Those are mended.

**Test:** The first three tests of `tests/postgres/test_values.py`.
