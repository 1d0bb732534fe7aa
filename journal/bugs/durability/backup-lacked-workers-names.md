# A backup lacked the workers' names

**Found by** a reading of the backup's code.

**How it showed.** After a restore, any folder could take the name of a worker that had yet to connect, and a purge
did not know which workers had been forgotten.

**Cause.** `cluster/workers/` was not among the keys that are saved.

**Fix.** It is saved. A name that the new cluster has already bound keeps that binding.

**Test.** `test_a_restored_cluster_knows_which_workers_are_absent` in `tests/durability/test_restored.py`.
