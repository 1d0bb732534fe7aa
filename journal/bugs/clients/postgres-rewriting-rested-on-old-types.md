# A query was rewritten for the types from before its refresh

**Found by** an independent test of clients.

**How it showed.** A CSV file of whole numbers was saved again with fractions. The next `sum(spend::numeric)` rounded each new row.

**Cause.** The translation took the catalog's types. The submit then refreshed the table, and compiled that text against the new ones.

**Fix.** A translation has a digest of what it rested on. Once a query has its answer, that is checked, and the query runs again if it
would now be rewritten otherwise. So does a `CREATE TABLE AS`, before its commit. A `COPY` cannot run again, so its tables are refreshed first. If the check
fails all the same, it gives `40003` and says to delete the files.

**Tried, and undone.** Only refreshing before a `CREATE TABLE AS`. On a busy machine the new file came to count just after that.

**Cost.** One more light call for each query: 28 ms against 24 for a reused count, on a busy machine. A `COPY` compiles once more.

**Test.** `tests/postgres/test_widening.py`.
