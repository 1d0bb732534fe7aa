# A worker that was down held up a purge

**Found by** an independent test of the latest fixes.

**How it showed.** A job on another table waited for that worker, and the purge waited for the job. The purged jobs' SQL stayed in the
ledger's files meanwhile.

**Cause.** The job pinned a synopsis with a rollup that had to go, and a purge waited for every such job before its sweep.

**Fix.** If such a job is waiting, its owner moves it to the same version with a copy of its synopsis that lacks those rollups. It is
the move that an upgrade makes. Jobs that are getting on are still waited for.

**Cost.** The job starts again, and warns of that if it had published.

**Considered.** To resume from its last snapshot would keep its progress. But that snapshot's estimate rests on which chunks the
rollups were to serve.

**Test.** `test_a_job_that_waits_for_a_worker_holds_up_no_purge_of_another_table`, in `tests/purge/test_purge.py`.
