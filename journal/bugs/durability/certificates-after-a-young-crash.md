# Coordinators that were killed young did not come up with certificates

**Found by:** The project's CI, once.

**How it showed:** Three were killed just after they were founded, and started with certificates. Two ran etcd, and
never formed a quorum.

**Cause:** A member learnt that its peers still call its old socket from etcd's database, which is written a little
after the log. That this is what CI met is inferred from the files' times. With the databases removed, the same hang
shows every time.

**Fix:** If the database does not name the member, its log is searched.

**Test:** `test_a_cluster_can_be_given_certificates` in `tests/ledger/test_identity.py`.
