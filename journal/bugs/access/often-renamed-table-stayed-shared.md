# A table that was swapped in 128 times could not be made private

**Found by** a review of 0.6.0's design, and then shown on real processes.

**How it showed.** On three coordinators the call failed, and everyone still read the table.

**Cause.** To close its jobs, `alter` wrote a key for each former name, and etcd takes 128 in a commit.

**Fix.** A job finds its table by id, so the entry alone closes it: see [identity](../../design/access/identity.md).

**Test.** `tests/access/test_identity.py`.
