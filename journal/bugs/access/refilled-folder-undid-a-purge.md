# Erased rows returned with a folder that was swapped and written to after a drop

**Found by:** An independent check of the fixes for disks that return.

**How it showed:** A table was dropped, its folder was swapped for an empty one, and the corrected file was written there. After a purge
and a new add, the old folder was put back, and its rows were counted.

**Cause:** A folder counted as lost only while it was empty.

**Fix:** Workers also say which former folders have been swapped for one with files. If the purge sees files there, all from after
the drop, it bars what is older than the first of them.

**Cost:** Older files that are moved into such a folder later are left out, with a warning, until they are touched.

**Test:** `tests/purge/test_returning.py::test_a_folder_is_swapped_and_written_to_between_the_drop_and_the_purge`.
