# Replaced disks passed for deletions, and a dead worker made every answer stale

**Found by:** A test of a pool that loses machines and disks.

**How it showed:** After two disks were replaced and each got a new file, fresh exact answers lacked three of 14 files.
With one worker dead, answers were stale for good, though every file had a live copy.

**Cause:** Only an empty folder was taken for a missing disk, and that was judged anew by each survey. A table was as
fresh as its least checked holder, absent or not.

## Lost or deleted

| Option | Outcome |
| --- | --- |
| Any folder with a new identity is a lost disk | Fails every job after a staged folder is renamed into place, or a link is switched. |
| Only deletions that inotify saw | Nothing is seen while a worker restarts, or on a network mount. |
| The birth time of the disk's top folder | It was 0 on the ext4 disk that this was tried on. |
| **A file is deleted only if a folder above it, on its disk, is the same** | A top folder has the same inode on every disk, so it is also known by the file system's id and the worker's own id. |

A loss is recorded by path, and lasts until the file is back or an operator gives it up. XFS gives only its device
number as its id. So its UUID is asked for by XFS's own call. On two loop-mounted images, that gave what `xfs_admin -u` prints.

## Fresh with a worker away

An answer is now fresh if it has every file that any worker has reported, and the table names the absent workers. This
undoes `absent-worker-with-no-files.md` on purpose: a file that lands only on a dead worker's disk is not counted until it
returns. In a pool of 3,000 one is always dead, and a mark that is always on tells nothing.

**Tests:** `tests/tables/test_lost_disks.py`, and `test_a_vanished_disk_or_worker_is_no_deletion`.
