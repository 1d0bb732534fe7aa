# An old disk that was written to passed for deletions

**Found by:** A review of the fix in old-disk-passed-for-deletions.md.

**How it showed:** A disk went back to a snapshot, and a loader wrote to it before its worker started. Fresh answers
lacked the files that came after the snapshot, and their replicas were removed.

**Cause:** The only evidence was the folder's change time, which any write moves on.

**Fix:** A worker stores the change times of the files that it lists, in its own folder, before it tells of them
(`worker/sources/sightings.py`). That record goes back with its disk, and no loader touches it. A missing file whose time
it lacks is lost.

A data disk apart from the worker's folder has no such record, as Foresum does not write there. But a snapshot always
lacks the newest files. So if just those are missing after a restart, their replicas keep them, and the table is stale
until an operator decides (`coordinator/catalog/sources/doubting.py`).

| Option that lost | Why |
| --- | --- |
| Only the latest time that was listed | A second restart, or a second table, finds it moved on. |
| Doubt every deletion on a stopped worker | Each run of a retention job during a restart would need an operator. |
| Ask whether the disk was mounted again | Mount ids are given out again, and ZFS rolls back in place. |

**Cost:** Two `fsync` calls in each look at a `workers:` table that finds a new file. On a disk apart, deleting the
newest replicated files while their worker is stopped needs `refresh(remove=...)`.

**Still open:** On a disk apart, files with no replica, or whose table is dropped meanwhile, pass for deleted. Both disks
are then byte for byte as after a deletion.

**Test:** `tests/repair/test_old_disks.py`.
