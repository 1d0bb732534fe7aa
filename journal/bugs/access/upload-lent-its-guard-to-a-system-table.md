# An upload lent its guard to the system table of its name

**Found by** an independent test of grants, the audit log and groups. It was a lead from reading.

**How it showed.** With a shared upload named `system.audit`, a job that only names the audit log took that guard, and so
was shared.

**Cause.** `Access.guards_of` preferred a stored table, though a query never does.

**Fix.** A system name never means a stored table there.

**Test.** `tests/access/test_identity.py`.
