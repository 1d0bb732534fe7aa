# A losing COPY hid an output from a purge

**Found by** an independent test of the fixes to purges.

**How it showed.** Two tables' `COPY`s were accepted for one folder. The first wrote it, and the second was cancelled.
A purge of the first table was then clean, with its rows still in that folder.

**Cause.** A folder was taken to hold the output of the last `COPY` that was accepted for it.

**Fix.** A `COPY`'s audit record takes its id from the token that `_SUCCESS` has. Where a later `COPY` was accepted for
a folder, a worker reads that token, and the folder is still named if the earlier one wrote it.

**Left.** The records of 0.4.0 have no such id, and a `_SUCCESS` may be deleted. The last `COPY` is then believed.

**Test.** `test_a_copy_that_wrote_nothing_hides_no_output` in `tests/purge/test_traces.py`.
