# A lake that gained deletes went on counting the deleted rows

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** Exact answers had them, with only a warning.

**Cause:** Any commit that could not be taken left the last version in use.

**Fix:** Deletes are an error of their own, and new jobs are refused while it lasts. A pinned table keeps its
commit.

**Test:** `test_a_lake_that_gains_deletes_takes_no_job`, in `tests/tables/test_proving.py`.
