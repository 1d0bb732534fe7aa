# A well-compressed file could not be added

**Found by:** Adding JSON that shrinks 52 times under gzip on a `cheap` worker.

**How it showed:** "no reply to Inspect in 60 s", for a file of under 1 MB that unpacks to 400 MB.

**Cause:** Two limits went by the stored bytes: the coordinator's timeout, and the 120 s after which a worker takes a chore to hang.

**Fix:** Both now run from the last progress. A worker looks each second at the bytes that a chore's executor has read or written.
A throttled worker that is paying for a finished result counts as progressing too. When its time is up, the coordinator asks.

**Rejected:** CPU time as the sign of progress, since an endless loop would then never be ended. A larger allowance for archives,
since any fixed ratio is wrong for some file and slows the finding of a real hang.

**Left:** Where the system does not give a process's I/O counts, as on macOS, only the old limits apply while a chore computes.

**Test:** `tests/tables/test_batch_time.py` and `tests/worker/test_chores.py`.
