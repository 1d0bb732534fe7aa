# A folder that was deleted and made again was taken for an unmounted disk

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** The table kept its files, and jobs failed.

**Cause:** Any other empty folder at the path was taken for a mount point.

**Fix:** It is a deletion if inotify told of one, or if it is a `key=value` folder that was no mount point and
its parent is the same.

**Test:** `test_a_folder_that_is_deleted_and_made_again_is_no_mount_point`, in `tests/tables/test_unseen.py`.
