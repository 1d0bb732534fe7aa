# A rotated log passed for a damaged file

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** After a log with replicas was copied and cut, or moved and compressed, its table was stale and
counted its rows twice, until the log was written to again.

**Cause.** Any file with replicas that had no bytes left was refused.

**Fix.** It is taken if it is another file than before, or if a file named after it has come to the same worker since.

**Cost.** A log that is cut in place, with its copy outside the table, still left the table stale. The test by names was
later replaced: see emptied-file-passed-for-a-rotated-log.md.

**Test.** `tests/repair/test_plain_use.py`.
