# A wait ignored its timeout while the cluster was silent

**Found by:** An independent test of the clients.

**How it showed:** `wait_exact(timeout=2)` took 34 s.

**Cause:** The timeout was looked at only between replies.

**Fix:** The call is given the deadline, and begins no new round of coordinators after it.

**Test:** `test_a_wait_keeps_to_its_timeout_while_the_cluster_is_silent` in `tests/client/test_wholeness.py`.
