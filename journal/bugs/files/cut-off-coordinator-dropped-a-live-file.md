# A coordinator that was cut off from a worker dropped a live file

**Found by:** An independent test of files on workers' disks, with one coordinator cut off from one worker.

**How it showed:** A file's other copy was deleted. Fresh answers from the healthy coordinators then lacked the file,
though they could reach the worker that had it.

**Cause:** The cut-off coordinator took that worker for absent, and struck its copy off. The others used the new
version before they had listed the worker again.

**Fix:** A job waits for a listing of any live worker whose files were struck off, and is stale if none comes.

**Test:** `tests/tables/test_struck_holders.py`, which uses stand-ins for the workers.
