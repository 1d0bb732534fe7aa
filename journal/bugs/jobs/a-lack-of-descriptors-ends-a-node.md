# A moment with no free descriptor ended a node

**Found by** an independent test that lowered each node's limit on open files for a second at a time, under mixed work.

**How it showed.** The coordinator, or the worker, ended with `Too many open files: '/proc/PID/statm'`. Workers did so at
`6cf4c433` too. Coordinators began to once they gave back their memory.

**Cause.** The loops that watch memory read sizes from `/proc`, which takes a descriptor. They run in their node's task
group, so their error ended it.

**Fix.** A look that fails with a system error is left to the next turn. Meanwhile the kernel still caps each executor.

**Test.** `tests/e2e/test_descriptors.py`. Both cases of its first test failed before the fix.

**Open.** Without certificates, a gateway with no free descriptor cannot ask the kernel whose a connection is. It then denies
the cluster's owner, where it should be unavailable. The file's second test shows that.
