# A slow compile on a growing table was never accepted

**Found by** an independent test of scale.

**How it showed.** A query that compiled for 10 s was tried for two minutes, while its table gained a file each second.

**Cause.** Nothing named its version until its job was recorded. Some coordinator raised the fence every 7 s, which threw the
try away.

**Fix.** The submit's own disk keeps the version. If the fence has moved, the blobs that the ledger no longer names are
stored again under the new one. A purge still restarts it. A lease in the ledger would have cost every query a commit.

**Test.** `test_a_compile_that_sweeps_overtake_is_kept`.
