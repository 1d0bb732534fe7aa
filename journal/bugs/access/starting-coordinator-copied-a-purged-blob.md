# A coordinator that started during a purge copied an erased blob, and counted as clean

**Found by:** A reading of the purge's code. An audit of storage then showed it on three real coordinators.

**How it showed:** One coordinator was clean and struck off, and another was not yet. The first was wiped and started, and copied
the purged upload from the second. The purge then ended with nobody absent, while the first held the rows. That lasted until
it had started, or for as long as it stayed down. A restart on its own disk copies the blob too.

**Cause:** A coordinator copies every blob that has no majority without it, before it can read the ledger. Nothing put it back on the
purge's record. Its sweep at the start was tried once, and only if the record still listed someone.

**Fix:** The barrier that a member commits before it copies is now a key of its own, which it removes once it has cleaned up.
A coordinator that strikes itself off lists all who have such a key, in the same commit. Once there has been any purge, each start
is followed by a sweep, which is repeated until it succeeds. It also rewrites the ledger's files if a purge is unfinished.

**Test:** `tests/purge/test_starting.py`.
