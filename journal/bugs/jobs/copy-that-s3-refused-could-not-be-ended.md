# A COPY that S3 refused could not be ended

**Found by** an independent test of known bugs.

**How it showed.** With a key that may write and not copy, the job waited for ever, and a cancel came too late.

**Cause.** The first copy was made after the decision.

**Fix.** One object is copied before it, so the job fails. If S3 begins to refuse between the two, the job still waits, as
half an output may be in place.

**Test.** `test_a_store_that_denies_copies_fails_the_job_before_its_decision`.
