# Three coordinators never started once they had certificates

**Found by:** A second independent test of the operator's tools.

**How it showed:** Restarted with `certificates`, they said only that they were starting.

**Cause:** etcd's membership still had their Unix sockets, at which nobody listened.

**Fix:** A member whose database names its socket listens there too, and moves its address to TLS once there
is a quorum, as the first release's members leave their ports.

**Test:** `test_a_cluster_can_be_given_certificates`, in `tests/ledger/test_identity.py`.
