# An upgraded table with a map answered nothing

**Found by:** An independent test of upgrades from 0.4.0. No release had it.

**How it showed:** Every submit failed if one of the table's files survived only as replicas, or if the table was
pinned and had lost a file. 0.4.0 answered those queries.

**Cause:** The upgrade marked every file with a map as outdated. An outdated file holds up all jobs until it has been
inspected, and these files cannot be.

**Fix:** It marks only the files that a first inspection finds unchanged. Those of an absent worker are looked for
again by each job. One that survives only as replicas is read as 0.4.0 read it.

**Cost:** Files with maps are inspected twice at the upgrade.

**Test:** `tests/upgrade/test_replicas.py`, whose fixture 0.4.0 has written again with a map.
