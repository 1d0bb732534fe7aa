# The audit log missed calls and refusals

**Found by** an independent test of access.

**It showed** as no record of a Postgres client's cancel, of a token that spoke for another user, of a statement in a
session whose token had expired, or of a refusal for a limit. A refused query's record named no table.

**Cause.** Only what passed the coordinator's door with a caller was recorded, and only `Denied` counted as a refusal.
A query's tables were taken from its job, which a refused one lacks.

**Fix.** A cancel by key writes its record in the cancel's own commit. Gateways tell the coordinator of the callers
that they turn away. A refusal for a limit or overload has a record with no SQL, so each user's are one a minute.
A refused query's tables are found from its words.

**Cost.** A user's first refusal for overload in each minute waits for a commit.

**Test.** `tests/access/test_audit_of_refusals.py`
