# The fault harness passed records that broke promises

**Found by** an independent review of the checks.

**It showed** with made-up records, and in the history of the checks: several were eased just after they had failed.

**Cause.** The checks took the product's word, or took silence for success.

| It passed | Fix |
| --- | --- |
| A job that moved for no reason, or lost a file and said that only holders had changed | A change of holders moves no job now, so both fail. |
| A `verify` that refused every snapshot | Only lost samples excuse, after a fault that took a worker's packs. Each query needs one real recount. |
| A run with no answer, or that missed a phase | Both fail. |
| An empty answer after a purge | It is compared with DuckDB's, and a fresh one is needed in the end. |
| A table that was stale for ever | Each must give a fresh answer once the faults are over. |
| A planner's or gateway's crash, an abort, a bus error, or a bug's traceback that a retry hid | The logs are searched for all of them. |
| False verdicts of slowness that need the full load | The rate is kept, and the wait is bounded. |
| An upgrade that reused an old release's wrong answer, or left tables stale | Each query is also asked with reuse. Only a pinned log may be stale, before its refresh. |
| A segment's reader that found only 90% of flipped bits | The limit is 95% again. |

The two copies of each file of the harness's table `local` were links to one file. Foresum now counts those as one copy,
so it repaired nothing, and `--originals` failed. They are real copies now.

**Cost.** A run needs twice its data's size on disk.

**Tests.** `tests/faults/test_strictness.py` and `test_check.py`.
