# Refused uploads stayed in a coordinator's memory

**Found by** a second independent test of the core.

**How it showed.** Twenty uploads of 80 MB under a name that was taken added 2 GB.

**Cause.** There were two. The rows were drafted before the refusal, and only a commit removed a draft. And a failed
call's task, its error and the frame that collected it formed a cycle, which held the rows until the next full
collection.

**Fix.** An upload is drafted only for the length of its commit, and the frame lets go of the task.

**Test.** `test_an_upload_that_is_refused_is_not_kept_in_memory` in `tests/durability/test_making.py`, and
`tests/http/test_refusals.py`.
