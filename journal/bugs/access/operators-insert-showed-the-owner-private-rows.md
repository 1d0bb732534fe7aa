# An operator's INSERT showed private rows to the table's owner

**Found by** an independent test of statements.

**How it showed.** An operator loaded Ann's table from Bob's private one, and Ann read the rows.

**Cause.** An edit was checked against the grantees, and not the owner.

**Fix.** The owner counts as a reader, unless the edit is their own.

**Test.** `tests/access/test_identity.py`.
