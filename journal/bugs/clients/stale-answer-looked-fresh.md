# A stale answer looked fresh to pandas and to scripts

**Found by** adding a file with a conflicting column to a live table, and then running a daily report.

**How it showed.** `pandas.read_sql` gave 3 for 5 rows with no sign, and `foresum query -o report.csv` exited with 0.

**Cause.** Staleness was a mark beside the rows: a Postgres notice, a line on standard error, a header or a Python
warning. A program that takes only the rows never sees it.

**Fix.** Each form that has only rows fails unless the caller passes `allow_stale`. So does `CREATE TABLE AS`, whose table
would outlive the mark. Snapshots, the page and a terminal still give the answer with its mark.

Failing the job itself was weighed. It is one check in place of five, but the page and a notebook would lose an answer that
they show honestly. This waited for absent workers to stop making tables stale, or one dead machine would fail every query.

**Tests.** `tests/client/test_staleness.py`.
