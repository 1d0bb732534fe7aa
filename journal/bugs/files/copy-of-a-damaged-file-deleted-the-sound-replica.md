# A copy of a damaged file deleted the sound replica

Found by an independent test of files' last copies.

**How it showed.** The copy joined, gave the chunk its own hashes, and made the replica spare.

**Cause.** It was compared with a fresh hash of the old copy.

**Fix.** It is compared with the chunk's hash, and a chunk that keeps its id keeps its hashes.

**Test.** `tests/repair/test_rotten_originals.py`.
