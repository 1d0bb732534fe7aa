# A file that moved on before it was read left the old one in a fresh answer

**Found by:** The seeded model of files, in `faults/replicas.py`, on one seed of 20.

**How it showed:** A file had only replicas. Another was put at its path, and renamed between its listing and its reading.
Fresh answers had both. With the rename aimed at that gap, it showed in 3 of 24 tries.

**Cause:** A path that went raised no doubt if it was pending, so that deleting a refused file clears its table. But a
file that could not be read as it was still changing is pending too.

**Fix:** `Places.unread` notes those paths, and they excuse nothing. Nor does a copy that was still being hashed.

**Cost:** If an unreadable file at such a path is deleted within 10 s of being written, the table stays stale until a
refresh with `forget_absent` or `remove`.

For a file that has been unreadable for longer, see refused-file-was-finished-unseen.md.

**Test:** `tests/repair/test_passing_files.py`.
