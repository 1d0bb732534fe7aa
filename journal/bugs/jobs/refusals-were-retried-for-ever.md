# A machine's refusal was tried again for ever

**Found by** a review of the design, by reading.

**How it showed.** A task that always met `EMFILE`, `EFBIG`, `EACCES` or an `OSError` of Arrow kept its job running for
good.

**Cause.** Every system error but six counted as an outage.

**Fix.** Only the errors that say that a disk or a peer is away or full are waited out without limit. Any other fails
the job once all the workers that could do a task have met it, and no task has succeeded for five minutes. They do not
count as bugs, as one sick worker could then fail a job. A table's own files are judged as before.

**Test.** `tests/planner/test_hindrances.py`.
