# An estimate with no measure looked exact

**Found by:** An independent test of the clients.

**How it showed:** `SELECT campaign_id ... HAVING count(*) > 100`, stopped when ready, was one bare column with 440 rows
missing and 170 false.

**Cause:** Only a measure's bounds marked an estimate.

**Fix:** Such a job goes on to its exact answer, which costs it that time. An early snapshot that is asked for by name
has a column `is_estimate`.

**Test:** The first two tests of `tests/client/test_wholeness.py`.
