# A file under a mount point can still undo a purge

**Found by:** An independent test of the latest fixes.

**How it showed:** Two workers hold `a` and `b`. One has them on a disk that is mounted over an older file. Unmount it, delete
the other's `b`, refresh with `forget_absent`, purge, mount and refresh. `b` is back if the mount point is `chunks/` itself,
or if the table was replaced, or dropped and added, before the purge.

**Cause:** By reading: `mounting.py` builds the prefix `./`, which no path has. And a new table's survey checks folders
against an empty `Places()`, so the note of the bare mount point is lost.

**Fix:** None has been tried.

**Test:** None yet.
