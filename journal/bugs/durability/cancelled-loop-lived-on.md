# A loop that was cancelled as it woke lived on

**Found by:** An independent test of the operator's tools, which once saw the follower of a replaced table log
`has been dropped or replaced` every 2 s without end. An audit of storage found a cause that gives just that.

**How it showed:** A follower that is cancelled just as it is stirred goes on listing its old source. The loops that watch
planners, gateways and the catalog did the same, so a coordinator could miss its SIGTERM and never exit. Those were shown
only in tests, as the window is a turn or two of the event loop.

**Cause:** In Python 3.11, `asyncio.wait_for` returns the result, and drops the cancellation, if the work has just ended.

**Fix:** Loops use `system.wait_for`, which passes it on. `asyncio.timeout` would also do that, but after a pause it counts
a tick that has come as missed.

**Test:** `tests/durability/test_stopping.py`.
