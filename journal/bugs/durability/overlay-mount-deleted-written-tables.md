# An overlay mount deleted every written table

**Found by:** An independent test of backups.

**How it showed:** An overlay was mounted on `outputs` while a worker ran, and every table's files went. With a volume that had a cut-short copy of a file, that took the good one's place.

**Cause:** `covered.move` skipped each name that existed on the mount, and then removed the hidden folder. An overlay shows those very files under other inodes.
The same happened if the volume was unmounted midway, as each file was then its own copy.

**Fix:** It holds the mount open, and makes a probe file on each side. If the other side shows it, nothing is moved. A file that is there already counts only if its bytes
are equal. A shorter one is replaced, and any other leaves all the originals in place. To copy always would not do: through an export of the same folder, the copy is the original.

**Test:** The last three in `tests/writes/test_mounts.py`.
