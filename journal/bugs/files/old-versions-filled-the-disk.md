# The old replicas of a changing file filled the disk

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** A 10 MB log that gained a line every 12 s took 90 MB on another worker after 100 s.

**Cause.** Each version's replica was kept for a day, or for an hour on a full disk.

**Fix.** Of a file's replaced versions, a worker keeps the latest two and the largest.

**Cost.** The other versions cannot be copied back.

**Test.** `tests/repair/test_plain_use.py`.
