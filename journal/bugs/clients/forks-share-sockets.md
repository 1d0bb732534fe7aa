# Forked processes got each other's answers

**Found by:** An independent test of the clients.

**How it showed:** In a `multiprocessing.Pool`, 1 or 2 of 24 exact answers were another process's.

**Cause:** They inherited the connection's sockets.

**Fix:** Each process makes its own.

**Test:** `test_a_fork_has_sockets_of_its_own` in `tests/client/test_wholeness.py`.
