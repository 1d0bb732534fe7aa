# Racing DELETEs of other rows failed

**Found by** an independent test of known bugs.

**How it showed.** Of 24 DELETEs from four clients, 15 to 18 failed. With `autocommit`, one failed after anyone's earlier
INSERT.

**Cause.** A DELETE's answer is the rows that stay, so another DELETE of the same file spoils it, and nothing ran it again. A
connection's writes are dated from its start, and a DELETE heeded every edit since.

**Fix.** Over Postgres a DELETE reserves the table's turn before it reads. Elsewhere one that has lost runs again under a
reservation. A connection's lone DELETE heeds no edit. The cost is that one which a pooler held back can remove rows that
were inserted later, as in Postgres.

**Test.** `tests/writes/test_racing.py`.
