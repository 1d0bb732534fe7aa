# A disk that was not mounted brought erased rows back

**Found by** an independent check of the last fixes.

**It showed** as an erased value in a fresh answer, once the disk was mounted again. Either the table had been dropped
before a refresh noted the loss, or a program had written a file on the bare mount point before the purge.

**Cause.** A drop kept only the losses that were already noted. And any file in a lost folder lifted its note.

**Fix.** A drop asks the holders about its folders, for at most 5 s. A note keeps the newest change time of the files that
were lost, and is lifted only by a file that is no newer, or by a mount at that place. A mount point that has lost its
disk is noted even if it has new files in the same folders.

**Test.** `test_its_disk_goes_while_it_is_up`, and `test_a_mount_point_that_is_written_to_at_once_is_lost_until_it_is_mounted`

A disk that goes after the drop was [mended later](disk-lost-after-a-drop-undid-a-purge.md).
