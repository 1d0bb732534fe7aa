# A query was rewritten for the types from before its refresh

**Found by** an independent test of clients.

**How it showed.** A CSV file of whole numbers was saved again with fractions. The next `sum(spend::numeric)` rounded each new row.

**Cause.** The translation took the catalog's types. The submit then refreshed the table, and compiled that text against the new ones.

**Fix.** A translation has a digest of what it rested on. Once a query has its answer, that is checked, and the query runs again if it
would now be rewritten otherwise. A write cannot run again, so its tables are refreshed first, and then it is checked.

**Cost.** One more light call for each query: 28 ms against 24 for a reused count, on a busy machine. A write compiles once more.

**Still open.** A `CREATE TABLE AS` or a `COPY` whose table changes its types after that check, and before its job ends.

**Test.** `tests/postgres/test_widening.py`.
