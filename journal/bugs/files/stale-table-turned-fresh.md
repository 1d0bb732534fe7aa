# A stale table turned fresh when the worker with the bad file died

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** For 30 s answers lacked that file, with no warning and a later `checked`.

**Cause:** Each survey replaced the problem by what the holders that it saw had given.

**Fix:** A holder that was not seen keeps its untaken paths as a problem, and `checked` does not pass a file
that is left out.

**Test:** `test_a_file_that_was_left_out_is_not_forgotten_with_its_worker`, in `tests/tables/test_unseen.py`.
