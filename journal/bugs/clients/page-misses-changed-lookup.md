# The page did not say that a joined table had changed

**Found by:** An independent test of the page in Chromium.

**How it showed:** An open answer looked current after its lookup was replaced.

**Cause:** The page compared only the version of the job's first large table, and an upload has none.

**Fix:** A job's `changed` names its other tables that now have other rows. One that the job read through a grant of
some columns is left out.

**Test:** `test_an_open_answer_says_when_a_joined_table_changes` in `tests/web/test_jobs.py`.
