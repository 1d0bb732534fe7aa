# A coordinator that joined under a new name ended the cluster

**Found by** an independent test of moving coordinators.

**How it showed.** A coordinator was moved and named after its new host. It joined and was healthy. At the next restart the cluster lost its quorum for good, and no backup could be taken.
Adding two coordinators to three and taking them away again did the same.

**Cause.** Any empty folder was added to etcd as a voter. etcd then had four or five, while the supervisors started two of the three that were configured.

**Fix.** Before it joins, a member compares its configuration's names with etcd's members and with those of the running coordinators. If they differ it exits, and says what to do.
A cluster that already has a further voter is not repaired by this.

**Test.** `test_a_member_that_the_cluster_was_not_founded_with_gets_no_vote` in `tests/ledger/test_identity.py`.
