# pg_cancel_backend cancelled another user's job

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** Two jobs whose own ids shared 24 characters had one `pid`.

**Cause.** The prefix that names a Postgres connection was taken from any id.

**Fix.** Any other id is hashed whole.

**Test.** `tests/access/test_line.py`.
