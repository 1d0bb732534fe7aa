# A slow clock dated a file's return before its purge

**Found by:** A reading of the fix for restored records. An independent test then showed it on real processes, with the
clock that dates labels set an hour back by a hook.

**How it showed:** A file was purged or moved away, came back after a backup, and was left to replicas by a drain. After
a restore, a fresh answer lacked it. The restored purge had deleted its last copies.

**Cause:** One coordinator's clock dates the record, and another's may date the label.

**Fix:** A label is dated no earlier than just after its table's last purge and last deletion.

**Cost:** Two reads of the ledger whenever the repair reckons a table anew or writes its labels again.

**Left:** A label from a clock that is ahead passes for later than a purge that follows it closely. If its worker is
absent from that purge until after a restore, the replica is kept, and the table is stale and names it. That has a
strict expected failure in the same file, in which a second purge erases it.

No sure fix was found. A restored purge must leave the replicas of a file that was accepted after its backup, which may be
the last copies, and only the label's date tells those from erased ones. A label could name the last purge that its
writer knew of. But one that is written by a new cluster before the restore knows of none, and two purges are ordered
only by clocks. Either would have a last copy destroyed, where now an erased one is kept out, and named.

**Test:** `test_a_file_that_came_back_is_kept_though_a_clock_was_behind`, in `tests/repair/test_restored_purges.py`.
