# A job over a small table changed its route when it moved

**Found by:** An independent reading of the core, and then a real cluster.

**How it showed:** `lag(v) OVER ()` went by the file's order, but by the values if a file was replaced as the job
began.

**Cause:** Only a fresh submit asked for a small table's rows. A moved job ran as fragments.

**Fix:** Any start asks for them. If they prove too large, the job records that, as a submit does.

**Cost:** One more move for such a job.

**Test:** `tests/e2e/test_routes.py`: `test_a_small_tables_rows_are_asked_for_...`.
