# A worker that 0.4.0 drained is absent after the upgrade

**Found by:** An independent test of the operator's tools, on real processes.

**How it showed:** A worker was drained and retired under 0.4.0. After the upgrade, the tables that it had fed were stale.

**Cause:** An absent worker now makes a table stale unless it has drained, and 0.4.0 kept no record of a drain.

**Why it stays:** Its ledger is the same for a worker that drained, one that crashed with new files on its disk, and one
that has yet to be upgraded. To take them all for drained would bring back absent-workers-new-files.md. The message
names the worker and the remedy, a refresh with `forget_absent`, and that is now a step of the upgrade.

**Test:** `tests/upgrade/test_events.py` takes that step, on a cluster from which 0.4.0 drained a worker.
