# A rotten original passed its proof, and the last sound copy went

**Found by:** An independent test of the core, on real processes.

**How it showed:** One byte rotted in the middle of a 10 MB original. Its sound replica was deleted as spare. In a drain,
the new replica was made from the rotten copy, and the sound one left with its worker.

**Cause:** A proof read every byte and compared none. It and the check of a new replica went by the fingerprint, which
covers only a large file's ends.

**Fix:** Both compare the hash of all the bytes with `Chunk.content`. A file that has no such hash yet makes no replica
spare. An original from which a copy fails is proved at once, so that it stops counting and the log names it.

**Cost:** A new replica of a large file is read once more. A drain fails, and names the file, if its only copy has rotted.

**Test:** `tests/repair/test_rotten_originals.py`.
