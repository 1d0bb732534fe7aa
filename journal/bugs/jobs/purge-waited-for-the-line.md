# A purge waited for a job that was in line

**Found by** a review of 0.6.0's design, and then shown on real processes.

**How it showed.** It did not end while a queued job on another table pinned a rollup that had to go.

**Cause.** Only an owner restarted such a job, and nobody owns one in line.

**Fix.** Any coordinator rewrites its record, by the same rule of the ledger.

**Test.** `tests/purge/test_purge.py`.
