# A disk that was unmounted just after a listing was taken for deleted

**Found by:** `python -m faults.sources`, in one of six short runs on an overloaded machine.

**How it showed:** Fresh, exact answers lacked the four files of a mount that was away.

**Cause:** Folders are asked about a moment after they are listed. If the disk went between the two, its bare mount
point was noted as the folder that held the files. The next listing then found that very folder empty.

**Fix:** A folder gets a new identity only if a file that was listed is still in it. One that keeps its identity also
stays a mount point.

**Test:** `test_a_mount_that_goes_just_after_its_listing_is_not_taken_for_deleted`, in `tests/tables/test_unseen.py`.
