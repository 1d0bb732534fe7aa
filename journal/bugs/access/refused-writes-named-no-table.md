# Refused writes and dropped schemas named no table in the audit log

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** A refused `INSERT` over Postgres was stored as `get_types`, with no table. `DROP SCHEMA ... CASCADE`
listed none of its tables. Nor did any refusal name a table in a schema.

**Cause.** Tables were looked for only in the text of a submit, after too few words, and one word at a time.

**Fix.** Every ask that a statement comes as gives its tables. A dropped schema lists the names that its commit changes.

**Test.** `tests/access/test_audit_of_refusals.py` and `tests/access/test_identity.py`.
