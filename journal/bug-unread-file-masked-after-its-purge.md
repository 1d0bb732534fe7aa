# A masked file is kept out if its original left unread (open)

**Found by:** A review of large files that count before they are hashed.

**How it showed:** One of nine files of 10 MB was deleted a moment after their add, and the table was purged. A copy
with one value changed in its middle was then refused as purged. With the hash awaited first, it was taken.

**Cause:** Only the original's size and ends were ever read, and the copy has the same.

**Fix:** None is possible from what is known of it, as to take the copy would also take the original. A copy that is in
place when the purge runs is taken, and `accept_erased` takes a later one.

**Test:** an expected failure in `tests/tables/test_unread.py`.
