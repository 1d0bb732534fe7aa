# A temporary table carried a hidden column past a grant

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** A staging table was made again from another column, and loaded into a granted table through a temporary
one, as dbt does. The grantee read the new column.

**Cause.** The chain of sources was looked up only for the tables that a job names, and not for those that an uncommitted
table shows.

**Fix.** Each `Seen` carries its own chain. A stored table that a transaction has edited counts as read in the columns that
the job names, and not in unknown ones.

**Test.** `tests/access/test_identity.py`.
