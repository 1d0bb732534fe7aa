# One unreadable blob kept a new coordinator out

**Found by:** An independent test of the fix that counts only checked copies.

**How it showed:** Two coordinators could each not read ten different blobs. An emptied third never began to serve.

**Cause:** Those blobs now had to be copied first, and one failed read failed its whole batch, on each peer in turn.

**Fix:** A batch skips what it cannot read. It raises that error only if it has nothing, so that none passes for absence.

**Test:** `test_unreadable_copies_on_both_peers_keep_no_coordinator_out`.
