# What the first release had spilled kept its worker from starting after an upgrade

**Found by:** A lead from an independent test of the operator's tools, then shown on real processes.

**How it showed:** A worker of the first release was killed while a query spilled. After the upgrade it refused to start: "a worker
would delete spill/sweep, which Foresum has not made".

**Cause:** The check for other people's files knew only later releases' names. The first one spilled to a folder for each slot, and kept
runs in `held` with no `held.trash` beside it.

**Fix:** Those names count as the worker's own. Any other is still refused.

**Test:** `tests/cluster/test_folders.py::test_a_worker_deletes_what_the_first_release_had_spilled`.
