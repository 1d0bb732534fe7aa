# A text file of no bytes stopped all repair

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** No table's replicas were recorded, and a drain failed after 60 s.

**Cause.** A small table is read in batches, by holders. A batch of only empty files had an extra column, so the
batches could not be joined. That error ended the whole round of the repair.

**Fix.** The read names its columns, and no error of one table ends the round.

**Cost.** None.

**Test.** `tests/repair/test_plain_use.py`.
