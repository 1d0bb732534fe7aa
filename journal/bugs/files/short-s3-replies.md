# A second of short replies from S3 failed a job

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** Its test let 14 of 30 jobs fail.

**Cause:** A short reply counted against the file at the third try.

**Fix:** It is an outage, so the job waits and says why. Against a store that never honours ranges, it waits
until its deadline.

**Test:** `test_a_reply_with_other_bytes_than_were_asked_for_is_never_used`,
`test_jobs_that_overlap_get_no_wrong_answer_from_a_store_that_keeps_slipping`, in
`tests/tables/test_s3_replies.py`.
