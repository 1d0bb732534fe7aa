# An upgrade forgot a write-off

**Found by:** A second independent test of the operator's tools.

**How it showed:** Upgrading three coordinators from the first release, with one gone for good, took three
`write-off`s.

**Cause:** Each member stops its etcd once to close its plain port, and any stop cleared its write-offs.

**Fix:** That stop counts as part of the same start.

**Test:** `test_one_write_off_is_enough_though_each_member_then_moves_to_a_socket`, in
`tests/upgrade/test_releases.py`.
