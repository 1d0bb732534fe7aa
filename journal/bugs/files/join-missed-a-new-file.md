# A join missed a new file on another worker

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** It joined to the old rows for up to 10 s.

**Cause:** Only one holder of each known file was looked at.

**Fix:** Every connected worker is. A worker that hangs now costs such a join 2 s.

**Test:** `test_a_join_finds_a_new_file_on_any_worker`, in `tests/tables/test_unseen.py`.
