# A restore into a second cluster removed the first one's staging

**Found by:** an independent test of the fixes to restores. No release has it.

**How it showed:** A backup was taken during a `COPY`, and restored into a second cluster that sees the same `outputs`.
The first cluster's job failed with `a worker cannot find what was staged`.

**Cause:** A restored cluster removed every staging folder in its backup.

**Fix:** A staging's record has the ids of up to 32 of its cluster's workers. A restored cluster removes the folder only
once one of those has joined it. Otherwise a purge names the folder in `stray_folders`, and the record goes after a day.

**Cost:** A cluster that is restored with only new workers leaves such a folder to its operator.

**Test:** `tests/purge/test_after_restores.py::test_a_second_cluster_names_the_staging_of_the_first_and_leaves_it_alone`.
