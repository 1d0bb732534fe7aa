# A dashboard sent a colleague's older job back in line, again and again

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** Its submits raced past the limit and soon had snapshots. The older job had none.

**Cause.** The newest jobs with no snapshot were put back, however old.

**Fix.** Only the jobs that came past the limit are. If those have snapshots, the group is over its limit until they end.

**Cost.** A group no longer always comes back to `running_jobs` at once. Under a limit of 2, three jobs go on if the third has a
snapshot, though the first two have none. The same holds when the limit is lowered. The old promise, that the newest jobs with no
snapshot go back in line, now covers only those past the limit. New jobs wait meanwhile, so the excess lasts until that many have ended.

**Test.** `tests/access/test_line.py` and `tests/durability/test_sharing.py`.
