# The check forgot that a restored table follows its folder

**Found by** a run of the fault harness with five coordinators, a purge and a restore.

**It showed** a breach: a restored table had 10 rows, though the refresh to 10 was sent after the backup had ended.

**Cause.** The check was wrong. A restore puts no file back, so the table rightly took its folder's later file.

**Fix.** The restored history keeps the later refreshes of that same folder, as unanswered. No other later write is allowed.

**Test.** `tests/faults/test_restored_history.py`.
