# `wait()` raised about a file that had been replaced

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** It did so just after the refresh that took the new file.

**Cause:** The build of an old version wrote its problem into the newer entry.

**Fix:** Only chunks that the newest version still has are a problem.

**Test:** `test_a_file_that_has_been_replaced_is_no_problem_of_the_samples`, in
`tests/tables/test_proving.py`.
