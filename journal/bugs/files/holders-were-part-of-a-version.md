# A job could learn of new holders only by moving

Found by an independent test of the pool under stress, and a reproduction of the known issues on real processes.

**How it showed.** A drain stranded a job of a pinned table that had been refreshed. Other jobs changed version, took
back scanned chunks if the table had also changed, and `verify` refused their earlier snapshots.

**Cause.** Only a version named the holders.

**Fix.** A job is adopted again with its own version, and `Start.holders` names a later one from which its planner takes
only where the files are. That works across a refresh and a replacement.

**Cost.** A job that follows its files keeps its old synopsis, so it scans where that one's packs have moved. The
protocol has changed.

**Test.** `tests/repair/test_files.py`, `test_a_job_follows_its_files_*`.
