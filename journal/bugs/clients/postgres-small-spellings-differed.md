# `25e-1::int` was 2, and other edges of literals and text

**Found by** an independent test of clients, and a seeded comparison with a real PostgreSQL.

**How it showed.** `3 * 1e-1 = 0.3` was false. `array_to_string` of nulls, a quoted default of `lag`, `.5` and a mixed interval as text, `"char"`, a negative length in `overlay`, and a union's or a view's `numeric` as text had DuckDB's values.

**Cause.** The comparison had no such operands.

**Fix.** Each has a rule or a refusal, as has `to_json` of a double.

**Test.** `tests/postgres/test_meaning.py`.
