# `x / 0` is infinite over Postgres, and JSON is spelled anew

**Found by** an independent test of the Postgres port. Both are still open, with expected failures in
`tests/postgres/test_meaning.py`.

**Division.** Postgres fails, and DuckDB gives an infinity or a NaN. A rule that made a zero divisor fail was tried. It
kept early answers. But DuckDB also divides on rows that Postgres passes over, so it failed queries that Postgres
answers and that are right today: `max(f / j) FILTER (WHERE j <> 0)`, and a `CASE` around a subquery's quotient. It was
undone.

**JSON.** Postgres's `->>` gives a member's text as written. DuckDB parses the document and writes the member again,
with no spaces and with `1.5` for `1.50`. Whether that differs turns on each row, so a refusal would have to refuse
every `->>`.
