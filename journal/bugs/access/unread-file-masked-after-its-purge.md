# A masked file is kept out if its original left unread (open)

**Found by:** A review of large files that count before they are hashed.

**How it showed:** One of nine files of 10 MB was deleted a moment after their add, and the table was purged. A copy
with one value changed in its middle was then refused as purged. With the hash awaited first, it was taken.

**Cause:** Only the original's size and ends were ever read, and the copy has the same.

**Fix:** None is possible from what is known of it, as to take the copy would also take the original. A copy that is in
place when the purge runs is taken, and `accept_erased` takes a later one.

Two histories show it. In one, the bytes that come back are the erased file. In the other, those same bytes are a masked
copy of a file that differed in its unread middle. Foresum has read the same in both, so a rule that takes the second
takes the first.

**Considered:**
- An object's ETag, which was listed. It is an MD5 of the bytes only after a single `PUT` with no KMS key, so it could
  mend some objects, and no local file. It was not built: an ETag that only looks like one would let an erased file count.
- Holding the file open until it is hashed. That saves neither an object nor a file that is masked in place.
- Hashing before a file counts, again. That stopped every job on the table for minutes at each new file on slow storage.
  This refusal needs a file that leaves just after it comes, and a copy with the same size and both ends, and it names the file.

**Test:** an expected failure in `tests/tables/test_unread.py`.
