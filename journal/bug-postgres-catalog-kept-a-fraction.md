# Integer `/` kept its fraction in a query of the catalog

**Found by** reading the manual.

**How it showed.** `typlen / 3` was 1.33.

**Cause.** Refusals are passed over there, as a tool cannot rewrite its query. And no rule had types, as DuckDB cannot write a plan that scans Arrow.

**Fix.** Views stand in while the query is bound. There it drops the fraction.

**Test.** `tests/postgres/test_meaning.py`.
