# Jobs failed on a changed file, where they should have moved

**Found by** independent tests of changing files and of the core, and by a reading of the known issues.

**It showed** in four ways. A file that was rewritten in place, or replaced during its scan, failed the job. So did
a deleted file while its holder was redialling the coordinator. A job over two tables moved the wrong one ten
times, if that one kept growing. And a window over a small table failed as unsupported once it had moved.

**Cause.** A move was prompted by two wordings of an error, which named no table. It took any newer version, gave up
at once if there was none yet, and patched the job's pins by hand.

**Fix.** The planner reports a `Loss`: a version and a chunk. The coordinator waits until that table has that chunk
otherwise or not at all, or is known to equal its files. It then pins the table by the submit's checks, and stores
its rows if the planner needs them. The purge's tests write their files in place again.

**Cost.** A job on a file that has been overwritten with rubbish fails after 10 s, not at once.

**Test.** `tests/tables/test_losses.py`
