# A damaged Delta log moved rows to another day

Found by a trial of the known issues on real processes.

**How it showed.** A bit flipped in an old commit, and at the next commit a day's rows changed their day.

**Cause.** The log was read afresh, and has no checksums.

**Fix.** A counted file may not change its partition, in Delta Lake or Iceberg, whichever worker reads the log. A worker also
keeps a hash of each Delta commit since the last checkpoint. Other damage is missed if that worker restarts first, and so is
damage to a checkpoint.

**Test.** `tests/tables/test_damaged_logs.py`.
