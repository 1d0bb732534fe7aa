# The page lost a Run, or made two jobs of it

**Found by:** An independent study of why the tests failed now and then, and an independent test of the page.

**How it showed:** If the planner paused, Run made no job, and the error erased itself. If the reply was lost, the job
looked refused, and Run made a second.

**Cause:** The page submitted once, by `POST`, which is not safe to repeat. It wiped the error whenever any poll
succeeded.

**Fix:** It submits by `PUT` under an id of its own, and tries again for a minute. The id is kept until the job is
known, and an error stays until the next Run.

**Test:** `test_a_run_whose_reply_is_lost_is_sent_again_as_the_same_job` and the test after it, in
`tests/web/test_live.py`.
