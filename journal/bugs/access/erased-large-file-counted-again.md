# An erased file of over 8 MiB counted again

**Found by:** a review of the known limits of purges.

**How it showed:** A value was masked in the middle of a large file, and the table purged. The old file was counted when
it was put back.

**Cause:** Both had one fingerprint, which leaves out the middle.

**Fix:** A purge hashes every byte of a large file that has the fingerprint of one that left. Later files with that
fingerprint are hashed, and must match. Hashing every file as it is added was rejected: an add would read the whole
table.

**Cost:** A purge reads each large file that was rewritten, touched or renamed with its fingerprint unchanged.

**Test:** `tests/purge/test_unseen.py`.
