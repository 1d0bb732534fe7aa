# A refused slice failed a job that had an exact answer

**Found by:** An independent test of early answers, as a lead from reading the code.

**How it showed:** A histogram of users' rows failed with "the key events.user_id = NULL has 3.08 MB of rows, which cannot be split",
under a small `one_node_bytes`. Its exact plan adds up each key's rows before the exchange, and has no such trouble.

**Cause:** A slice has a plan of its own, which sends all of a key's rows to one task. Any refusal in it failed the whole job.

**Fix:** While a job runs slices or edges, a refusal by the scheduler or by a task recalls them and starts the exact run. If the fault
is the query's, that run meets it too, so such a job fails a little later. A replay for `verify` still fails at once.

**Test:** `tests/e2e/test_failing_slices.py`.
