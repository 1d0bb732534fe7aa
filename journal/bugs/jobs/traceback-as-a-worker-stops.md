# A worker that stopped just after its start could log a traceback

**Found by:** The test of workers' names, now and then, on a busy machine.

**How it showed:** A refused worker printed a traceback before its reason.

**Cause:** The executors' parent killed them as it left, and their deaths were signalled to a socket that it had
closed. It also took a reset of its link to the worker, which had left news unread, for an error.

**Fix:** It stops those signals first, and takes a reset for the end.

**Test:** `tests/executors/test_stopping.py`.
