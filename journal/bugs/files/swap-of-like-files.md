# A swap to a file of the same size and change time was never noticed

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** A pruned count stayed 0 for 100,000.

**Cause:** Files were known by nothing else.

**Fix:** Listings and chunks have inodes, as an optional last field. Chunks that an older release stored have
none until their file changes, and neither have those on FUSE, SMB or 9p, whose numbers differ between
machines.

**Test:** `test_a_file_with_the_size_and_stamp_of_another_is_still_another`, in `tests/tables/test_unseen.py`.
