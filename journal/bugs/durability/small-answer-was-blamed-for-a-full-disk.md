# An answer of 16 MB failed for filling a disk of 600

**Found by:** An independent test of the core, in which another program had left 6 MB above the reserve.

**Cause:** `PageWriter` compared the answers with the room that was left when they began, so whoever took the last megabytes was blamed.

**Fix:** It compares them with the disk's size. To compare with all the blobs would blame the same job, as it had most of them.
The cost: an answer that fills the rest of a disk that is mostly others' waits until someone makes room.

**Test:** `test_disks_that_something_else_has_filled_are_waited_for`.
