# An absent worker was assumed to have no new file

Found by a review of what 0.6.0 admits.

**How it showed.** A file came only to a worker that was down. Answers lacked it and were fresh.

**Cause.** A worker whose files had all had twins was excused.

**Fix.** Any absent worker that has the folder makes a watched table stale after `max_age`.

**Test.** `tests/repair/test_absence.py`.
