# A vacuum during a survey made a lake stale

**Symptom:** On a loaded machine, one of 48 answers of a Delta table in S3 was stale with no fault on. It said that a file was missing. No answer was wrong.

**Cause, found by reading:** A survey inspects the files of the commit that was listed. The writer had compacted and vacuumed one meanwhile, and any failure to read a lake's file was a firm doubt.

**Fix:** The log is listed again. If it has moved on, the survey is put off, as when plain files do not hold still. That lasts for 30 s at most.
