# A purge that repeated itself erased a file that came after it

**Found by:** an independent test of the fixes to purges.

**How it showed:** A purge waited for an unseen file. A later file was given up while its last replica was away. The
unseen file was then corrected. When the replica's worker returned, the replica was deleted and not taken back.

**Cause:** The repeat erased every file that had left the table since the purge, and barred every worker forgotten since.

**Fix:** A purge stores the digests of its unseen files, and a repeat erases only those. It bars no worker that it has cleaned.

**Cost:** A `History` has one more blob.

**Test:** the last of `tests/repair/test_purged_copies.py`.
