# An old replica outlasted a purge

**Found by** an independent test of the fixes to purges, from a lead in a test of the operator's tools.

**How it showed.** A worker with a replica from 0.4.0 was away for the upgrade, and was forgotten. The file was
rewritten and its table purged. The worker returned, and kept the erased rows while the purge said that it was clean.

**Cause.** A purge does not wait for a forgotten worker, whose replicas are later matched with the erased files by
their labels. 0.4.0 wrote no labels.

**Fix.** On a worker that a purge has barred, an earlier replica of that table with no label goes, unless the table
names it. It would have gone if the purge had waited, and no table can take it back.

**Test.** `tests/purge/test_old_replicas.py`.
