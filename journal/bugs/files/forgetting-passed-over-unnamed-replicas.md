# `forget_absent` gave up files whose replicas had yet to be named

**Found by:** An independent test of the operator's tools, on real processes.

**How it showed:** A worker was drained and retired after a backup. Just after the restore, the operator forgot it. Fresh
answers lacked its file, though a live worker had a replica, until another refresh.

**Cause:** The restored table did not name that replica, so the file was given up. A refresh then takes back what is set
aside, but not the replicas of the version before, as those may be of files that it has just found deleted.

**Fix:** It takes back those of the files that it has given up. And each coordinator searches all workers again once one
has been forgotten, in case a keeper connected between that search and the commit.

**Test:** `test_a_forgotten_workers_file_stays_though_its_replica_had_yet_to_be_named`, in `tests/repair/test_forgetting.py`.
