# A linked disk that was away undid a purge (in part open)

**Found by** following a lead on two purges in a row while a linked disk is away.

**It showed** when a dropped table's folder was a link to a folder on a disk, which was gone during the purge. One purge was enough.
A link that led to an empty folder was barred, and a second purge kept that bar.

**Cause.** The broken link was no folder, and its parent was the same, so it passed for a deletion.

**Fix.** A broken link counts as a lost disk.

**Test.** `test_two_purges_while_a_linked_disk_is_away`, in `tests/purge/test_swapping.py`.

**Open.** A file that is written to that disk elsewhere, between the two purges, is newer than the bar and is counted when the disk
returns. No table had it before. The first purge keeps only a digest of the folder's path, as the name may be the erased value, so the second
cannot ask about it. To move every old bar forward would leave out the good files of disks that have returned.
`test_a_linked_disk_is_written_to_elsewhere_between_two_purges` is expected to fail.
