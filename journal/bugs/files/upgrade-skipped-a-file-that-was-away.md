# A small file that was away at the upgrade kept its false footer

**Found by:** An independent check of the fix for false footers after an upgrade.

**How it showed:** A table of 0.2.0 had a small file with a false range, on a disk that was mounted after the new cluster had started.
`count(*) WHERE x > 5000` was then 0 for 4,999, with no warning, until the coordinator restarted.

**Cause:** The table counted as upgraded once no `BIGINT` was in doubt, even if some small file could not be read.

**Fix:** It does so only once every small file has been held to its footer too.

**Cost:** While an old table has such a file that cannot be read, each job on it first asks a worker to look for that.

**Test:** `tests/tables/test_old_tables.py::test_nor_does_that_of_a_file_that_was_away_at_the_upgrade`.
