# A commit stored other rows than its transaction had read

**Found by** an independent test of the clients.

**How it showed.** A copy was checked at 100 rows. Its source was then replaced, and the commit stored 1 row.

**Cause.** A transaction held the text of `CREATE TABLE AS`. Each of its queries ran that as a CTE, and the commit ran
it once more.

**Fix.** The statement runs its job at once, with an intent and no mark, and the job ends without storing anything.
Every ask carries `Caller.uncommitted`, by which the coordinator resolves the name to that job's answer. `CommitTable`
stores the same answer with a receipt, if the intent stands.

**Cost.** One more commit of the ledger for each table made over Postgres. Each query of an uncommitted table writes its
rows as a blob. A table that is rolled back has still been computed. Gateways and coordinators have three new messages.

**Tests.** The first in `tests/postgres/test_holding.py`.
