# Nothing checked that all workers hash alike

**Found by:** A reading of the exchange.

**How it showed:** It has not shown, as only one allowed version of DuckDB has been released.

**Cause:** Rows are routed by DuckDB's `hash`, which another version may change.

**Fix:** Each output carries its maker's hash of some fixed values, and a job fails if two differ. Shards use the
project's own hash, whose values a test fixes.

**Cost:** One more field in the protocol.

**Test:** `tests/exchange/test_execution.py::test_workers_that_hash_differently_give_no_answer`.
