# An old file under a mount point let a purged row return

**Found by** an independent test of changing sources.

**It showed** as an erased value in a fresh answer, after an unmount, a refresh with `forget_absent`, a purge and a mount.
A file had been written on the bare mount point before the disk was first mounted.

**Cause.** Any file no newer than the lost ones was taken as a sign that the disk was back, so the purge barred nothing.

**Fix.** A mount point that shows files without its disk is noted as bare, for as long as it is that same folder.
Files under it are no such sign.

**Test.** `test_an_old_file_that_a_disk_hid_is_not_taken_for_its_return`
