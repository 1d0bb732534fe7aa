# A purge waited for files that nobody would delete

**Found by** independent tests of access and of the operator's tools.

**It showed** as a purge of any table that never ended, once any query had spilled or a cancelled task's executor had
written late. It did not say why.

**Cause.** A purge only watched. DuckDB keeps a file in its spill folder for as long as its connection lives, and spare
executors live for good. Nothing swept `held/`, or the folder of a planner that was no longer configured. One old
job whose version was lost would have failed every purge, and an unreadable folder counted as clean.

**Fix.** While a purge waits, each executor that has files ends after its call, and folders with no owner are removed.
An unreadable folder holds the purge up. A job whose table cannot be known any more is deleted. Each coordinator
writes what it waits for into the purge's record, and the status shows that. There is no time limit.

**Tests.** `test_files_that_nobody_would_delete_do_not_hold_it_up` and `test_it_says_what_it_waits_for`, in
`tests/purge/test_leftovers.py`, and the last of `tests/purge/test_doomed.py`.
