# A job that ran at an upgrade published the old release's misreading

**Found by** an independent test of upgrades.

**It showed** as an exact count of 396 for 400. The first release had taken each CSV file's first row for a
header. New jobs were refused, but the running one was finished on the version that it had pinned.

**Cause.** Only a submit waited for a table to be inspected again. Adoption took the job's record as it was.

**Fix.** A job of another edition is moved before it starts. Each of its tables, and each lookup that was read
from files, is pinned again by the submit's checks. It keeps no run and no stage's result. Jobs with no lineage
find their table by name, guard and a file in common. One whose table has gone fails, as nothing can check its version.

**Cost.** Such a job loses the work that it had done.

**Test.** `tests/upgrade/test_running_jobs.py`
