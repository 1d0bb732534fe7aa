# Leaving out deleted rows took time as the square of a file's rows

**Found by:** An independent test of lakes.

**How it showed:** With deletes at both ends of 50 million rows, a count took 26 s.

**Cause:** One constant had a bit for every row, and DuckDB's time for each batch of rows grows with that constant.

**Tried:** A list of short constants, which was over twice as slow.

**Fix:** A `CASE` has a constant for each million rows that has deletes. The condition alone took 1.5 s for 7.2 s on 50
million rows with deletes at both ends, and 4.3 s for 7.7 s with one in 1,000 (one run each, on a busy machine).

**Test:** `tests/tables/test_live_rows.py`.
