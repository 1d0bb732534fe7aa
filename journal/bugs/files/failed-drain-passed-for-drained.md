# A worker whose drain had failed was not absent

Found by a review of the care of last copies.

**How it showed.** A file came to a worker between the two proofs of its drain. The worker exited with an error, but no
answer said that it was missing.

**Cause.** The first proof noted the worker as drained, and nothing took that back.

**Fix.** Only a proof that is made as the worker stops is noted, and each new proof voids the one before.

Nor does a cluster that is being restored vouch for a drain because it has no tables yet.

**Cost.** A worker that is killed while its drain waits for jobs is absent.

**Test.** `tests/repair/test_hand_overs.py`.
