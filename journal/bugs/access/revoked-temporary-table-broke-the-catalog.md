# After a revoke, a temporary table broke its connection's catalog

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** Every query of `pg_class` or `information_schema` was denied.

**Cause.** To list a temporary table replays its statement, which checks its sources.

**Fix.** That table is left out.

**Test.** `tests/access/test_identity.py`.
