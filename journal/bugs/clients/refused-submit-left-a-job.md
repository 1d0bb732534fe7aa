# A submit raised `Overloaded`, and its job ran

**Found by** an independent test of floods with paused coordinators, in 2 of 268 refusals.

**How it showed.** The caller was told that there was no job. It ran when the first coordinator woke.

**Cause.** The client left a silent coordinator and was refused by the next. Only for writes did it remember the attempt that had
no answer.

**Fix.** It does so for every submit, and for the limit on running jobs too. The error is then `Unavailable`, with the job's id.
Closing the first socket would not do, as the job may have been recorded already.

**Test.** `test_nor_is_a_submit_refused_that_another_coordinator_may_have` in `tests/client/test_failover.py`.
