# The command read one file for two paths that differ in case

**Found by:** An independent test of the clients.

**How it showed:** `US.csv` and `us.csv` gave 6 for 303.

**Cause:** Each path became a table of that name, and tables' names ignore case.

**Fix:** A path's twin gets a table of another name, which is put into the query.

**Test:** The first two tests of `tests/cli/test_reading.py`.
