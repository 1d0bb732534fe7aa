# A job that had waited for a look was stale for having waited

**Found by:** Ten minutes of `faults.steady`, at a load of 120 on 32 cores. It showed in 2 of 2,151 answers.

**How it showed:** "They have not been checked for 30 s", of rolling CSV files that were being refreshed.

**Cause:** By a reading of the code. While a refresh was under way, the 30 s were counted back from the present, and not
from the job's submit. So the look that the job had waited for no longer served it.

**Fix:** They are counted from the submit, as the promise has it.

**Test:** `test_a_job_that_has_waited_is_fresh_as_of_its_submit`, in `tests/tables/test_slow_listings.py`.
