# A Delta table was refused once a partition column was widened from a date to a time

**Found by:** An independent test of lakes, with a commit written for it.

**How it showed:** `Failed to cast partition value 2026-03-01 to timestamp_ntz`, and the table stayed stale.

**Cause:** The old files keep their dates in the log, and every way that deltalake lists files parses them as times.

**Fix:** After that error, deltalake reads a temporary copy of the log since its last checkpoint, with one more commit
that calls the column text. Arrow then casts the values. Such a table pays for that copy at each commit.

**Test:** `test_delta_follows_a_partition_that_is_widened_to_a_time`, in `tests/tables/test_lakes.py`.
