# A job's warning could go untold

**Found by:** The project's CI.

**How it showed:** A job that would miss its deadline warned of it, but `on_wait` was not called, in 3 tries of 12.

**Cause:** A wait for a snapshot ends when the job's message changes. One that changed between two calls ended neither,
so it was seen only after 5 s, when the job had stopped.

**Fix:** A caller that wants messages waits half a second at a time. The warning was then told in 18 tries of 18.

**Test:** `test_a_message_that_came_between_two_calls_is_told_before_the_job_ends` in `tests/client/test_wholeness.py`.
