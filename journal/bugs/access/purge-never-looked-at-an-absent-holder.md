# A purge never made up for a holder that was down

**Found by** an independent test of the operator's tools.

**It showed** as an erased value in the coordinators' blobs for good, under a clean status. The file had been rewritten
on the disk of a worker that was down during the purge.

**Cause.** The purge kept that file's old summary, and struck the worker off once its own folder was clean.

**Fix.** The purge records which holders it could not list, and their chunks. When one returns the table is refreshed,
even if it is pinned. If it has lost any of those chunks, by that or by forgetting the holder, it is purged again.
Only then is the holder struck off.

**Test.** `test_an_absent_holders_files_are_looked_at_when_it_returns`
