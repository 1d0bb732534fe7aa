# A job that began again as fragments at once could hang

**Found by:** The new test of correlated subqueries, on a busy machine.

**How it showed:** The job stayed running, with nothing to run it.

**Cause:** Its stage failed before its first start had returned. That start then removed the job from those being
compiled, so the second took it for stopped.

**Fix:** Each compilation has a mark of its own.

**Cost:** None.

**Test:** `tests/e2e/test_routes.py`: `test_a_job_may_begin_again_as_fragments_...`.
