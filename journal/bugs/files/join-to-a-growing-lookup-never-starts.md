# A join to a small table that kept growing was never accepted

**Found by** an independent test of the core.

**How it showed.** A table of 150 MB gained a file twice a second. A submit that joined to it never returned.

**Cause.** The submit read the table's rows, found a newer version, and began again.

**Fix.** If the newer version has only gained files, the job joins to the version that it read, which was fresh at its
submit, and stores those rows for itself. The pin keeps that version: it used to take the newest, whose lack of stored
rows had the join refused as one of two large tables. One that has lost files is still read again, as their rows may have been purged.

**Test.** `tests/tables/test_growing_lookups.py`.
