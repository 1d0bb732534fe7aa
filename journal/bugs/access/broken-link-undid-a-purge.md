# A linked disk that is away undoes a purge (open)

**Found by** following a lead on two purges in a row while a linked disk is away.

**It shows** when the disk returns, and its rows are counted.

| Case | Cause | What was tried |
| --- | --- | --- |
| A dropped table's folder is a link to a folder on a disk, and is broken during the purge | The link is no folder, and its parent is the same, so it passes for a deletion. | In 28cacd1 it counted as a lost disk. That [left out good files](wider-bars-left-out-good-files.md) when the link was then pointed at a corrected folder, so it was undone. |
| The link leads to an empty folder through two purges, and the disk is written to elsewhere between them | The new file is newer than the bar. The first purge keeps only a digest of the folder's path, so the second cannot ask about it. | Nothing. To move every old bar forward would leave out the good files of disks that have returned. |

**Tests,** expected to fail, in `tests/purge/test_swapping.py`: `test_two_purges_while_a_linked_disk_is_away[broken]` and
`test_a_linked_disk_is_written_to_elsewhere_between_two_purges`.
