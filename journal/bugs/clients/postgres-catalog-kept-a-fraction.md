# Integer `/` kept its fraction in a query of the catalog

**Found by** reading the manual.

**How it showed.** `typlen / 3` was 1.33.

**Cause.** Refusals are passed over there, as a tool cannot rewrite its query. And no rule had types, as DuckDB cannot write a plan that scans Arrow.

**Fix.** Views stand in while the query is bound. There it drops the fraction.

**Test.** `tests/postgres/test_meaning.py`.

**Tried, and undone.** Refusing the other forms there too broke SQLAlchemy's reflection, in three tests of
`test_tools.py`: its query of the columns has operands that no plan gives a type. So they keep DuckDB's meaning.
