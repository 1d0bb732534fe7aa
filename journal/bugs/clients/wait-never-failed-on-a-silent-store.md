# `wait()` never failed on a silent synopsis store

**Found by:** An independent test of the operator's tools. The store was paused, and the call still waited after 170 s.

**Cause:** Each try took long enough to send a 202, which renewed the client's patience. Only writes corrected for that.

**Fix:** So does this call.

**Test:** `test_a_wait_for_samples_gives_up_on_work_that_keeps_failing_slowly`.
