# `->>` respelled `1E+3`, and failed on what is no array

**Found by** an independent test of clients.

**Cause.** A capital exponent and `-0` were not among the spellings that may differ. And an index cut items out of a text or an object, which
then disagreed with DuckDB's null.

**Fix.** They are, and only an array has items.

**Test.** A line of `tests/postgres/meanings.sql`.
