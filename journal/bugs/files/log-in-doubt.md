# A lagging Iceberg hint failed queries, and an empty Delta commit was skipped

**Found by:** Independent tests of the known issues and of lakes.

**How it showed:** Queries failed as stale in the 2 s between a commit and its hint. A Delta commit of no bytes gave a
fresh answer without its rows.

**Cause:** A doubt about a log had no period of grace, and deltalake passes over an empty file.

**Fix:** Both are rivals of the commit that is read. A listing counts as of the last time at which no rival was there,
and is in doubt once that is 25 s ago. A refresh, or a worker's first listing, cannot know that time, and doubts at
once.

**Test:** `tests/tables/test_lake_changes.py`.
