# A moved coordinator's old host evicted its successor

**Found by:** A second independent test of the operator's tools.

**How it showed:** The old host came back, and the two threw each other out of etcd every second or two.

**Cause:** A member that had been removed took that for damage, and rejoined by removing any member of its
name.

**Fix:** Only an empty folder may take a name from another address. A used one exits, and says where the name
has gone.

**Test:** `test_the_old_host_of_a_member_that_has_moved_does_not_evict_it`, in
`tests/ledger/test_identity.py`.
