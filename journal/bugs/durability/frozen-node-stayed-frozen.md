# A node that froze stayed frozen, and left no stack

**Found by** [a fault run](../../design/durability/fault-checks-builds-and-slices.md#the-worker-that-froze).

**How it showed.** A worker stayed alive with its port open, and answered nothing. The cause was very likely
libfaketime, which is still not proved.

**Cause.** Planners and gateways have a supervisor, but nothing watched a node's first process.

**Fix.** A thread logs the event loop's stack once it has stalled for 10 s, and ends the process after ten minutes.
`faulthandler.dump_traceback_later` would need no GIL, but would end a node that had only been paused. So a freeze that
holds the GIL is still not seen.

**Test.** `test_a_frozen_loop_ends_its_process_and_says_where` in `tests/cluster/test_dead_tasks.py`.
