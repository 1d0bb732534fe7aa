# A crowd that waited for a shard lost patience just as the shard came back

**Found by:** A full run of the tests, after a chunk gained fields that changed a simulated schedule.

**How it showed:** Both holders of a shard were paused for 4 s under eight jobs. As they resumed, one job gave up its shards and scanned
every file. The answer was right, but late. It showed in about one schedule in three, and did so before those fields too.

**Cause:** A job waits for silent holders as long as scans by all its planner's jobs would take. It counted those jobs anew at each look.
So when the holder returned and the first jobs ended, the others' limit shrank below the time that they had already waited.

**Fix:** The limit is set by the most jobs that there have been during the wait.

**Test:** `test_a_crowd_waits_for_a_shards_silent_holders_and_scans_no_file`, in `tests/planner/test_cells.py`. It now runs six schedules,
among them the one that it had.
