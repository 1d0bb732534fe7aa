# A view of the catalog could not be made over Postgres

**Found by** an independent test of the fixes to transactions.

**How it showed.** `CREATE VIEW v AS FROM system.tables` failed with "Commit it first". No release had this bug.

**Cause.** After a write, any mention of the catalog was refused, even by the check of that very view.

**Fix.** Only a job that reads the catalog's rows is refused.

**Tests.** `test_a_view_of_the_catalog_can_be_made_and_is_read_once_committed` in `tests/postgres/test_holding.py`.
