# A lost synopsis was dropped only by a sweep

**How it showed.** Within 5 s of a start, `table.wait()` raised `NotFound` for a damaged synopsis.

**Cause.** The old upgrade looked at every table's synopsis before its first job, and so dropped one that was lost. The new
one looks only at outdated tables, which left that to the sweep of packs.

**Fix.** The check of footers before a table's first job now drops it.

**Test.** `test_a_lone_coordinators_damaged_copy` in `tests/durability/test_lost_synopsis.py`. With the sweep put off, it
failed before the fix and passed after.
