# A wrong guess of size failed a join or a SUMMARIZE

**Found by** independent tests of joins and of sizes.

**It showed** as a refusal to broadcast 12,000 long rows, and as a `SUMMARIZE` that failed on 20 MB of files.

**Cause.** Texts were guessed from their stored bytes, and a plan could not undo its broadcast. A quantile took all the
columns of its `SELECT` to one worker.

**Fix.** A job whose rows pass the limit is planned once more, with nothing taken to be small. That plan also totals the
columns that no quantile reads in scans of their own. The quartiles of `SUMMARIZE` still bring its numbers and times to
one worker. One stage could narrow them, but it has no mean of times, and its state is too wide for hundreds of columns.

**Cost.** Such a job does its work so far twice, and so may one that is refused in the end.

**Tests.** `tests/e2e/test_ending.py`.
