# Integer `/` kept its fraction in a query of the catalog

**Found by** reading the manual.

**How it showed.** `typlen / 3` was 1.33.

**Cause.** Refusals are passed over there, as a tool cannot rewrite its query.

**Fix.** There it drops the fraction.

**Test.** `tests/postgres/test_meaning.py`.
