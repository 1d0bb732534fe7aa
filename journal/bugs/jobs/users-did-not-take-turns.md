# A group's users did not take turns

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** With `running_jobs = 1`, Bob waited for all twelve jobs of Ann. A line in a former group also held up its
user in their new one.

**Cause.** Users were ranked by their running jobs, which are none when the one place is free. The older job won the tie.

**Fix.** A queued job records its round, as in fair queuing. A time of the last start would have been simpler, but
coordinators must agree on the order, and jobs are deleted.

**Test.** `tests/access/test_line.py`.
