# Two tests of builds needed a quiet machine

**Found by** a full run of the tests at a load of 80 on 32 cores.

**How it showed.** A holder was not yet warm when a build ended, and a chunk was read twice.

**Cause.** By design, a build waits only 5 s for a holder, and sends a late read to a second worker. The tests assumed that no worker is slow. Delaying one call of each kind gives the same two failures. The failed run left no log that proves this cause.

**Fix.** One test now waits for its holders, and the other sends each read once. Their assertions are the same.

**Tests.** Those two, in `tests/samples/test_pool.py`.
