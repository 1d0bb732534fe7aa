# A slow refresh lost its version

**Found by** an independent test of the fixes to purges.

**How it showed.** `refresh --accept-erased` of 300 large files, on a table that gained a file each second, failed
with "there is no blob".

**Cause.** The table moved on while the files were read, and the version that the refresh began from was swept. The
refresh loaded it again before it could learn that it had been spoilt.

**Fix.** It begins again, as after any spoilt survey. If the newest version is the one that is lost, it still fails.

**Test.** `tests/tables/test_slow_refresh.py`.
