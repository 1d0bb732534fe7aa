# A worker that had returned still passed for drained

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** A worker drained, returned, gained a file and crashed. A table that had been pinned meanwhile was
fresh without the file, and named no absent worker.

**Cause.** Only a survey cleared the note of a drain, and a pinned table has none.

**Fix.** The repair clears it too.

**Cost.** One commit for each table when such a worker returns.

**Test.** `tests/repair/test_plain_use.py`.
