# SUMMARIZE failed past 2 GB of numbers and times

**Found by** an independent test of sizes.

**It showed** as a job that had to bring too many rows to one worker.

**Cause.** Quartiles cannot be merged, so one task took every value.

**Fix.** The job's second plan cuts each column into bands at values chosen by their hashes, counts the bands, and reads
only those that hold a quartile. The answer is exact. That showed a second fault: a task of ordinary size was refused as
one key's, if `one_node_bytes` was set below `task_bytes`. A `SUMMARIZE` of a join, or of under 65,536 rows for each such
column, still gathers its rows.

**Cost.** Three more scans of each such column, in a job that is planned again.

**Tests.** `tests/e2e/test_ending.py`.
