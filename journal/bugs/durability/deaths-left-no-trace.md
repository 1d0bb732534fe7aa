# A node or one of its tasks could die unnoticed

**Found by** independent reviews of the fault checks and of the design.

**It showed** as a worker that vanished with nothing in its log. The rest was found by reading.

**Cause.** Only executors had `faulthandler`, and a local cluster discarded exit statuses. Nobody awaited a planner's
stepper, a gateway's listeners or the catalog's sweeps. An unexpected exception in an adoption left a job with an owner
and no planner, and one in a worker's search for runs left its owner unanswered.

**Fix.** Every process dumps its stacks when it crashes, and a local cluster logs the signal that ended a node. Those
loops are `vital`: their failure is logged and ends the process. A job that cannot be resumed fails alone, or else it
would end each coordinator in turn. The search passes over fragments' outputs.

**Cost.** None.

**Tests.** `tests/e2e/test_ending.py`, `tests/cluster/test_local.py` and `tests/worker/test_custody.py`.
