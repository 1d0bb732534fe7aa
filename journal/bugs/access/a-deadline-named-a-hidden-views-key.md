# A deadline named a key within a hidden view

**Found by** an independent test of the fix for running and failed jobs, on a cluster with tokens.

**How it showed.** A reader who may not know a view's text queried it with a deadline. The job stopped with "it could not
meet its deadline of 10 s: ... the key t.tier = ... has 24 MB of rows".

**Cause.** A job that stops adds its last message to the reason, and only running and failed jobs had theirs withheld.

**Fix.** Such a reader gets only the reason. They no longer see how many chunks were scanned.

**Test.** `tests/access/test_stopped_in_views.py`.
