# Tables that differ from their files

Four ways were known in which an exact answer silently differed from the files, besides
[unequal copies](table-fingerprints.md). The options below were weighed, and only the chosen built.

| Case | Chosen | Rejected |
| --- | --- | --- |
| A mount goes empty | Keep the files if the empty folder is not the one that held them, by inode and generation. | Keep them under any empty folder: `find -delete` leaves those, so every retention run would fail jobs. Device numbers differ between machines. A limit on the share that may vanish misses a small disk. |
| A lookup's file is rewritten | List its files at each submit, and refresh if one changed. | A timer leaves a window. Checking in scans misses jobs that are reused or answered from samples. |
| A worker joins late | Record who was listed, and refresh when another connects. | Refresh at every connection: a coordinator's restart would change tables. |
| One file is half written | Leave that path as it was, take the others, and say so. | Skip it in silence. |

The reason that a table is stale is pinned with the job, so all its snapshots agree, and the
coordinator adds it as it publishes, so planners need not know.

## Limits

- Where a file system's inode numbers differ between workers, an emptied folder is taken for a
  mount point. Likewise for a table from 0.1.0, until its first refresh. Both err toward an error.

Tables have since come to [follow their source](following.md).
