# A drain during an add exited with 0, and left the new table's files behind

**Found by:** An independent test of the operator's tools, on real processes.

**How it showed:** An add had inspected one worker's file, and waited for a slower worker. The first drained with status 0.
The add then succeeded, and no live worker had that file.

**Cause:** A drain's proof takes in only the tables that are committed.

**Fix:** An add tells each worker when it begins and ends. A worker with files asks for its proof only when no add is under
way, and asks again if one began meanwhile (`worker/sources/leaving.py`).

| Option that lost | Why |
| --- | --- |
| Refuse the add at its commit | The drain has by then said that the disk may go. |
| A mark in the ledger | A coordinator's crash would leave it, to fail later drains. A link ends by itself. |

**Cost:** A drain waits for any add over the workers' disks, and exits with 3 if that outlasts its 60 s. If the worker's
link to the adding coordinator breaks meanwhile, it no longer waits.

**Test:** `test_a_drain_waits_for_a_table_that_is_being_added`, in `tests/repair/test_other_tables.py`.
