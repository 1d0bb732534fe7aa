# A purge of one name later deleted another table's last copies

Found by an independent test on real processes.

**How it showed.** Two tables had one source. One was dropped and purged. At a later drop of the other, its last copies
were deleted at once.

**Cause.** The purge looked only for originals, so it recorded a file as erased that the other table still had as
replicas.

**Fix.** Such a file counts as found at its source.

**Test.** `tests/repair/test_hand_overs.py`.
