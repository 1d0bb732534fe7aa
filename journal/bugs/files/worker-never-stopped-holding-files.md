# A worker never stopped holding new files open

**Found by:** An independent count of open files, during and after jobs on a rolling table.

**How it showed:** Long after the last deletion, a worker still held every file that another table had gained in the last ten seconds.

**Cause:** It held newly listed files whenever it held any, so they kept each other going.

**Fix:** It does so only while a coordinator asks it to hold files.

**Test:** `tests/tables/test_holding_ends.py`.
