# A job's cost left out much of what it had spent

**Found by** a check of the defaults, and a reading of the known issues.

**It showed** as a null cost in `system.jobs` for a job that had spent its whole `max_cost` before its first snapshot.
Cancelled and failed jobs lost all that followed their last snapshot, and so did a job that changed owner.

**Cause.** Cost travelled only with results. A worker put a task's time in its outcome, so a task that was recalled, outrun or
lost reported nothing. The ledger took the cost only from a snapshot.

**Fix.** A worker meters the time that it gives each job, and every report carries the reading, heartbeats included. A planner
sends the ledger a *bill* for what no snapshot records: when a job stops, fails, is cancelled or moves, once more after the
workers' last heartbeats, and at most twice a second for all its running jobs together. The ledger keeps one figure for each
epoch, so a bill can be repeated, and a fenced owner's bill still counts. A cancel waits up to 0.15 s for its bill.

**Options not taken.**

- Charging a lost attempt its predicted time. That is a guess, and it is wrong just when a worker is slow.
- Putting the cost in the message that ends a job. A cancel and a change of owner have no such message.
- A closing bill after an exact answer. It would add a third commit to short jobs, and make the snapshot and the table disagree.
  So the last quarter second of a duplicate that loses at the very end is not counted.

A dead worker takes up to one heartbeat of cost with it, and a dead owner what it had not billed. Fetches between workers run
outside a worker's queue, and are not metered.

**Tests.** `tests/planner/test_cost.py` compares the recorded cost with the time of every slice that simulated workers ran.
