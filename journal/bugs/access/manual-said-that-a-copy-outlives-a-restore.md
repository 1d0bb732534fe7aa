# The manual said that a `COPY` goes on after a restore

**Found by:** An independent record of requests under faults.

**How it showed:** A running `COPY` failed in the restored cluster, where the manual said that running jobs continue.

**Cause:** It fails on purpose, as in 0.4.0. The first cluster may still be running, and two must not write one output.

**Fix:** None in the product. The manual and the README's known issues now say so.

**Test:** `tests/purge/test_traces.py` requires the failure.
