# A local cluster could draw port 10080

**Found by:** The project's CI.

**How it showed:** The page of one cluster in 1,100 would not load: `ERR_UNSAFE_PORT`.

**Cause:** Blocks of ports began at 10,000, and browsers refuse 10080.

**Fix:** They begin at 10,100.

**Test:** `tests/cluster/test_ports.py`.
