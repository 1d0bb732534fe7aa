# An old copy undid a rewrite after a drop and an add

Found by an independent test of the fixes to last copies, on real processes.

**How it showed.** A file was corrected while one holder was down, and the other holder drained. After a drop and an
add, fresh answers had the old rows.

**Cause.** The new table took the only original that it found, and set the correction's replica aside with only a
warning.

**Fix.** A table is stale while a replica that is set aside is of a later file than the one that it has at that path.

**Cost.** This compares two workers' clocks. The operator must put the right file there, or purge the table.

**Test.** `tests/repair/test_plain_use.py`.
