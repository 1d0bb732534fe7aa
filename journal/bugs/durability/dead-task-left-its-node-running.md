# A task could die and leave its node running

**Found by** a review of the design, by reading.

**How it showed.** Only six tasks ended their process if they failed. A worker's scrubber, its links to planners and its
departure did not, nor did a table's follower, the ledger's batcher or a job of stages.

**Cause.** To end the process was the exception, which each task had to ask for.

**Fix.** It is now the rule of `Background`. The exceptions are tasks whose failure is handed to a caller or ends one
connection. A bug in moving one job costs that job a restart, as to end the coordinator would take the bug on to the
next one. A sweep of synopses that fails now logs why.

**Test.** `tests/cluster/test_dead_tasks.py`.
