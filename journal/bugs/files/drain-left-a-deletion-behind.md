# A drain left a deletion behind

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** A pinned table's file was deleted, and its worker drained with no error. A refresh then kept the
file for good.

**Cause.** A drain looked only for new and changed files.

**Fix.** It waits until the table has taken its deletions too. For a pinned table, its error names them.

**Cost.** None.

**Test.** `tests/repair/test_plain_use.py`.
