# A worker that stopped just after its start could log a traceback

**Found by:** The test of workers' names, once, on a busy machine.

**How it showed:** A refused worker printed a traceback before its reason. Its text was not kept, and the cause
below was found by reading.

**Cause:** If the worker closed its socket with news unread, the executors' parent got a reset, not an end of file.

**Fix:** It takes a reset for the end too.

**Test:** `tests/executors/test_stopping.py`.
