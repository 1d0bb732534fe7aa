# A dashboard sent a colleague's older job back in line, again and again

**Found by** an independent test of grants, the audit log and groups.

**How it showed.** Its submits raced past the limit and soon had snapshots. The older job had none.

**Cause.** The newest jobs with no snapshot were put back, however old.

**Fix.** Only the jobs that came past the limit are. If those have snapshots, the group is over its limit until they end.

**Test.** `tests/access/test_line.py` and `tests/durability/test_sharing.py`.
