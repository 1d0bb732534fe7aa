# A worker that held no file was never missed

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** Files arrived on its disk while it was down, and answers lacked them and were fresh.

**Cause:** Only the holders of chunks were expected.

**Fix:** Every worker that has been listed for the table is expected, until `forget_absent`. The cost:
retiring any worker makes tables on workers' disks stale until then.

**Test:** `test_a_worker_that_held_no_file_is_missed_too`, in `tests/tables/test_unseen.py`.
