# Another program's file took every kept job

**Found by:** An independent test of backups, just after jobs began to expire for room. It left 450 MB free, and all twelve jobs went, for a few MB.

**Cause:** Jobs expired until 576 MB was free, but the guard against useless expiry asked only whether 256 MB would be. Between the two it always
passed, and a log that grows goes through that band.

**Fix:** No job expires for room unless those that may would free 64 MB together. To compare with 576 MB instead would still take every small
answer as a log passed that mark, and would leave a disk of large answers just above the reserve for good.

**Test:** `test_small_answers_outlast_a_stray_file_of_any_size`.
