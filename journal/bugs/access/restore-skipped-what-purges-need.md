# A restore forgot erased files, stagings and unfinished purges

**Found by:** an independent test of the operator's tools.

**How it showed:** An erased file counted again, if the new cluster had ever had that table. The hidden folder of a
`COPY` that ran during the backup stayed for good, through a clean purge.

**Cause:** A restore skipped a record that the cluster already had. Stagings were in no backup, and no purge looked at
them. By reading: a restored purge never ran its coordinators' part.

**Fix:** `prefixes.py` lists every kind of record. A restore joins both histories and both purges, restores stagings so
that they are removed, and resumes a purge. A purge waits for the stagings of ended jobs.

**Cost:** At first, [a second cluster removed the first one's staging](second-cluster-removed-a-staging.md).

**Test:** `tests/purge/test_after_restores.py`.
