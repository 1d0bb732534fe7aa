# A stalled disk left a COPY's staging folder

**Found by** a review of the fix for a paused worker.

**How it showed.** By reading: a disk held up the making of the folder for over two minutes. The coordinator gave up,
another worker removed nothing, and the record went. The empty folder was then made, and stayed for good.

**Cause.** The coordinator stopped listening for the reply.

**Fix.** The submit still fails in time, but the call is seen out, and that worker then removes what it made. If the link
closes first, the worker does so by itself.

**Test.** `tests/unload/test_late_opening.py`.
