# A job's label outlasted a clean purge

**Found by:** An independent test of what 0.6.0 admits. The label named a person, and stayed in `system.usage`.

**Cause:** No step of a purge touched usage.

**Fix:** A deleted job's charge keeps short digests of its tables, and a purge blanks the labels of those that match. To blank only the jobs that the
purge deletes would miss those that had expired. To blank all would wipe every team's accounts.

**Test:** `test_labels_go_with_the_jobs_on_the_table`.
