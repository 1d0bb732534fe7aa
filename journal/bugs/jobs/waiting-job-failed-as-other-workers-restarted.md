# A job that waited for a holder failed, as other workers restarted

**Found by:** An independent test of the core. After 18 to 40 restarts of a worker with no file, the job had "lost its planner 25 times".

**Cause:** Such a job went to any coordinator whose last beat counted more workers, which is true for a moment at every restart. Each move
counted as a setback. Counts also missed two coordinators that each lacked a different worker.

**Fix:** `Handovers` compares names, and a difference must last 4 s. A coordinator takes a job once a minute at most for the same worker,
so one that waits for a dead holder does not bounce. No adoption of a job that waited for a worker is a setback.
To record the awaited holders would be more exact, but would add to the planner's notes, the ledger and the API.

**Test:** `tests/durability/test_handovers.py`.
