# A file under a mount point still undid a purge

**Found by** an independent test of the latest fixes.

**It showed** when two workers held `a` and `b`, one of them on a disk that was mounted over an older file. Unmount it, delete
the other's `b`, refresh with `forget_absent`, purge, mount and refresh. `b` was back if the mount point was `chunks/` itself,
or if the table was replaced, or dropped and added, before the purge.

**Cause.** The old file passed for the disk's return. What said otherwise was kept apart from the note of the loss, among the
table's folders, so a new table lacked it. It was also matched by the prefix `./`, which no path has.

**Fix.** The note itself says that a real mount point was lost, and goes wherever the note goes. Only a mount at that place,
or the newest of the lost files, lifts it. A disk that was mounted inside it has a note of its own.

**Tests.** `test_a_hidden_file_is_no_sign_to_a_later_table_either` and the next, in `tests/tables/test_mount_notes.py`.
