# A repeated announcement vouched for a file with no copy

Found by an independent test of files' last copies.

**How it showed.** The call succeeded, and the next job failed.

**Cause.** It did not strike an original that it had just failed to find.

**Fix.** It strikes those of the paths that it names.

**Test.** `tests/repair/test_announced_calls.py`.
