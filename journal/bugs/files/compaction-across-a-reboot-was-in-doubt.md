# A compaction across a reboot, or off ext4 and XFS, was in doubt

**Found by:** A review of the fix in compaction-during-a-restart-was-in-doubt.md.

**How it showed:** The newest replicated files of a separate disk were compacted while their worker was down. They counted
beside the new file, and the table was stale until an operator removed them.

**Cause:** Nothing on such a disk tells that from a return to a snapshot, after which a loader has written to it.

**Fix:** The rows can tell. If the worker's new files have as many rows as its missing ones, both sets are read, the
missing ones from their replicas. If the sums of their rows' hashes agree, no row goes with the old files, whatever
happened, so they are deleted (`coordinator/catalog/sources/compacting.py`). It compares all the worker's files, or one
folder's, with all the new ones or with any one. It holds for every kind of doubt.

| Option that lost | Why |
| --- | --- |
| Equal counts and ranges | A loader's batches often have those, and a wrong guess loses the last copies. |
| ext4's count of the bytes that it has ever written | An old disk that is mounted twice may pass it. It is only ext4's. |

**Cost:** Such a survey reads both sets of files, and inspects the new ones twice.

**Still open:** A plain deletion, or a compaction that changes rows or types or is still being written, leaves the table
stale with a message. A snapshot can leave the very same disk, and then the replicas are the only copies.

**Test:** `test_files_whose_rows_are_in_a_new_one_are_in_no_doubt_on_any_disk`, in `tests/repair/test_upkeep.py`.
