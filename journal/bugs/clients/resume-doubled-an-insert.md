# Resuming an `INSERT` doubled its rows

**Found by** an independent test of writes.

**How it showed.** `resume` of a running `INSERT` that had a deadline, a cost limit or `stop_when_ready` gave 2,000 rows for 1,000.

**Cause.** To lift those options it submitted a second job, which is harmless only for a query. Resuming a stopped write twice did the same.

**Fix.** A running write is only followed. The job that resumes a stopped write takes its id from that one, so a second `resume` finds it.

**Test.** `test_a_write_that_is_resumed_takes_effect_once` in `tests/writes/test_clients.py`.
