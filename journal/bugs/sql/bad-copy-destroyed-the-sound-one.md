# A damaged or outdated copy got the sound one deleted

Found by an independent test of the pool under stress.

**How it showed.** A text original that was cut short took its replica with it once another file came. One that was cut
to no bytes passed for a rewrite. An old copy undid a correction once the corrected file's worker had drained.

**Cause.** A survey gave up an unreadable text file's chunk as if nothing could read it, and took any copy on another
worker for a new arrival.

**Fix.** A chunk that has replicas stays until it has a readable successor. `Places.struck` remembers the originals that
were struck off out of sight, so that none passes for a rewrite.

**Cost.** A replicated log that is emptied on purpose makes its table stale until it has rows again.

**Test.** `test_a_damaged_original_does_not_take_its_replica_with_it`,
`test_an_old_copy_does_not_undo_a_correction_whose_worker_drains`.
